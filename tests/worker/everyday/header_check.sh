header=$(zcat {input} | head -1)
echo "$header" | grep -q energy || { echo "no energy column" >&2; exit 2; }
column=$(echo "$header" | tr , '\n' | grep -n '^energy$' | cut -d: -f1)
zcat {input} | tail -n +2 | cut -d, -f$column > {output}/energy.txt
