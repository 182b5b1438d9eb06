zcat {input} > events.csv
total=$(wc -l < events.csv)
bad=$(grep -c saturated events.csv || true)
fraction=$(echo "scale=4; $bad / $total" | bc -l)
if (( $(echo "$fraction > 0.5" | bc -l) )); then echo "too many saturated" >&2; exit 3; fi
echo "$total $bad $fraction" > {output}/flags.txt
