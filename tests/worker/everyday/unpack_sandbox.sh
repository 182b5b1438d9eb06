top=$(tar -tzf "$SOFT/sandbox.tar.gz" | head -1 | cut -d/ -f1)
tar -xzf "$SOFT/sandbox.tar.gz"
cd "$top"
./run.sh {input} > {output}/result.txt
