version=$(git -C "$SOFT/repo" describe --tags 2>/dev/null || git -C "$SOFT/repo" rev-parse --short HEAD)
git -C "$SOFT/repo" diff --quiet || version="$version-dirty"
git -C "$SOFT/repo" log --oneline | head -3
{ echo "# pipeline $version"; zcat {input}; } | gzip -9 > {output}/stamped.csv.gz
