if command -v pigz >/dev/null 2>&1; then Z=pigz
elif which lbzip2 >/dev/null 2>&1; then Z=lbzip2
else Z=gzip; fi
zcat {input} | sort -t, -k2,2g | $Z > {output}/sorted.z
