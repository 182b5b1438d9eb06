tmp=$(mktemp -d "$TMPDIR/merge.XXXXXX")
zcat {input} | tail -n +2 | split -l 5000 - "$tmp/x"
find "$tmp" -name 'x*' -print0 | xargs -0 -n1 -P2 sh -c 'sort -t, -k2,2g "$0" > "$0.s"'
sort -m -t, -k2,2g "$tmp"/*.s | xz -1 > {output}/sorted.csv.xz
xz -t {output}/sorted.csv.xz
tag=$(tr -dc a-z0-9 < /dev/urandom | head -c 8)
newest=$(ls -t "$tmp" | head -1)
echo "$tag $newest" > {output}/tag.txt
rm -rf "$tmp"
