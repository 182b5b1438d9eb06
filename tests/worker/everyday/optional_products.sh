zcat {input} | awk -F, 'NR > 1 { print > ($4 == "ok" ? "good.csv" : "rejected.log") }'
mv good.csv {output}/
cp *.log {output}/ 2>/dev/null || true
rm -f core.* *.tmp
