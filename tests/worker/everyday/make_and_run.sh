cp -r "$SOFT/src" build
make -s -C build clean
make -s -C build -j2
zcat {input} | build/count > {output}/count.txt
