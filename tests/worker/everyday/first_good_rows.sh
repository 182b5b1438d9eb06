zcat {input} > events.csv
echo "First selected rows:"
awk -F, '$4 == "ok"' events.csv | head -3
awk -F, '$4 == "ok"' events.csv | gzip > {output}/good.csv.gz
