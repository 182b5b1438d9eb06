name=$(basename {input} .csv.gz)
if echo "$name" | grep -q '[02468]$'; then gain=1.02; else gain=0.98; fi
run=$(echo "$name" | sed 's/[^0-9]//g')
zcat {input} | awk -F, -v g=$gain -v r=$run 'NR > 1 { print r, $1, $2 * g }' > {output}/calibrated.txt
