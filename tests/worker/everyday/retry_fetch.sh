for try in 1 2 3 4 5; do
    "$SOFT/bin/fetch-conditions" {input} conditions.txt && break
    echo "try $try failed; waiting" >&2
    sleep 0.1
done
test -s conditions.txt
zcat {input} | cat conditions.txt - > {output}/events.txt
