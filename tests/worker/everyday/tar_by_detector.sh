work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
zcat {input} | awk -F, -v d="$work" 'NR > 1 { print > (d "/" $3 ".csv") }'
tar -C "$work" -czf {output}/detectors.tar.gz .
tar -tzf {output}/detectors.tar.gz | head
(cd {output} && md5sum *.tar.gz > MD5SUMS)
