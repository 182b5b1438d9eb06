report=$(python3 "$SOFT/report.py" {input})
echo "$report" | head -3
if echo "$report" | grep -q '^status: ok'; then
    printf '%s\n' "$report" > {output}/report.txt
fi
