zcat {input} | awk -F, 'NR > 1 && $4 == "ok" { print $2, $1 }' | sort -gr | head -20 > {output}/brightest.txt
