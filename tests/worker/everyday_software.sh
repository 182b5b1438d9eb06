# Makes, in the current folder, the software that the scripts of everyday/ find under $SOFT.
set -e
mkdir -p bin src java sandbox/lib repo
python3 -m venv --without-pip venv
cat > histogram.py <<'PY'
import collections, csv, gzip, json, sys
with gzip.open(sys.argv[1], "rt") as file:
    json.dump(collections.Counter(int(float(row["energy"])) for row in csv.DictReader(file)), sys.stdout)
PY
cat > report.py <<'PY'
import gzip, sys
rows = gzip.open(sys.argv[1], "rt").readlines()
print("status: ok")
for start in range(0, len(rows), 250):
    print(f"block {start}: {rows[start].strip()}")
PY
printf '#!/bin/sh\nzcat "$1" | cut -d, -f1,2\n' > bin/reco
cat > bin/fetch-conditions <<'SH'
#!/bin/sh
# The server is busy at the first try of one task in three.
case $1 in *[258].csv.gz) [ -e tried ] || { touch tried; exit 7; } ;; esac
echo "gain 1.0" > "$2"
SH
cat > setup.sh <<'SH'
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
arch=$(uname -m)-$(grep '^ID=' /etc/os-release | cut -d= -f2)
if ! echo ":$PATH:" | grep -q ":$here/bin:"; then export PATH=$here/bin:$PATH; fi
LD_LIBRARY_PATH=$(echo "$LD_LIBRARY_PATH" | tr : '\n' | grep -v "$here" | paste -sd:)
which voms-proxy-info >/dev/null 2>&1 && voms-proxy-info -exists
if ls /cvmfs/sw.example.org >/dev/null 2>&1; then export SITE=grid; else export SITE=local; fi
tty -s && echo "set up for $arch"
export RECO_ARCH=$arch
SH
printf '#include <stdio.h>\nint main(void){int c,n=0;while((c=getchar())!=EOF)n+=c==10;printf("%%d\\n",n);}\n' > src/count.c
printf 'FLAGS := $(shell pkg-config --cflags cfitsio 2>/dev/null)\ncount: count.o\n\tgcc -o $@ $^\ncount.o: count.c\n\tgcc $(FLAGS) -c $<\nclean:\n\t-rm *.o count\n' > src/Makefile
cat > java/Count.java <<'J'
import java.io.*; import java.util.zip.*;
public class Count { public static void main(String[] a) throws Exception {
    System.out.println(new BufferedReader(new InputStreamReader(new GZIPInputStream(new FileInputStream(a[0])))).lines().count()); } }
J
if command -v javac >/dev/null; then javac java/Count.java; fi
printf '#!/bin/sh\nzcat "$1" | wc -l\n' > sandbox/run.sh
chmod +x bin/* sandbox/run.sh
for n in $(seq 60); do seq $n 9000 > sandbox/lib/table$n.dat; done
tar -czf sandbox.tar.gz sandbox
cd repo; git init -q
for n in 1 2 3 4 5 6; do echo $n > cuts; git add cuts; git -c user.name=a -c user.email=a@example.org commit -qm "Cuts $n"; done
