"""A stage or job that fails gives no commit, wherever its script is, unless it is excused."""

import gzip
import random
import shutil
import sys

import pytest

from carousel.protocol import template
from carousel.protocol.shell import SCRIPT
from tests.support.bench import (
    line_to_add,
)

pytestmark = pytest.mark.usefixtures("no_notice")


LINES = random.Random(1).randbytes(100_000).hex("\n", 20).encode()
CUT = gzip.compress(LINES)[:50_000]
SHELLS = ["sh", "bash"]
# Lasts until the shell has reaped its last job. A job that outlives the script is judged otherwise.
REAPED = "tail --pid=$! -s 0.01 -f /dev/null"

BROKEN = [
    "zcat $IN | sort",
    "cat $IN | gunzip | sort",
    "zcat $IN 2>/dev/null | sort",
    "zcat $IN 2>&1 | tee log",
    "zcat $IN | while read -r line; do :; done",
    'echo "$(zcat $IN | wc -l)"',
    "n=$(cat absent | wc -l)",
    "n=$(for f in $IN; do zcat $f; done | wc -l)",
    "for f in $IN; do zcat $f; done | sort",
    "{ grep -q absent $IN; zcat $IN; } | sort",
    "echo $IN | xargs zcat | sort",
    "(echo half; exit 1) | cat",
    "(exit 3) | cat",
    "main() { echo half; [ -s absent ] || return 1; }; main 2>&1 | tee log",
    "no-such-program | gzip",
    "grep x absent | wc -l",
    "zcat $IN | grep absent || true",
    "cat absent | grep x | wc -l",
    "zcat $IN | sort & wait",
    "{ yes | head -n 1; zcat $IN; } | sort",
    "echo 'echo half; exit 1' > s; sh s | sort",
    "{ echo half; grep -q absent $IN || exit 3; } 2>&1 | tee log",
    "{ echo half; grep x absent || exit 1; } | sort",
    "for f in $IN; do zcat $f | grep absent; done | sort",
    "echo $IN /dev/null | xargs -n1 sh -c 'zcat -f $0 | grep absent' | sort",
    "{ cat absent 2>&1 | cat; } | { sleep 0.1; cat; }",
    "exec <&-; zcat $IN | sort",
    "exec <&-; zcat $IN | cat | sort",
    "timeout --preserve-status 0.2 sleep 60 | sort",
    "timeout -s KILL 0.2 sleep 60 | sort",
    "sh -c 'trap : USR1; kill -USR1 $$ & wait; wait; exit 3' | sort",
    "printf '# sh has no pipefail\\nzcat $IN | sort' > s; sh s",
    "sh -e <<'EOF'\nzcat $IN | sort\nEOF",
    '"$PYTHON" -c "import os; os.system(\'zcat $IN | sort\')"',
    '"$PYTHON" -c "import os; r, w = os.pipe(); os.close(r); os.write(w, bytes(1))" | cat',
    "( zcat $IN > o; rc=$?; rm -f tmp; exit $rc ) 2>&1 | tee log",
    "set -e; main() { trap 'rm -f tmp' EXIT; zcat $IN > o; }; main 2>&1 | tee log",
    "echo 'die() { echo $(date); ex''it 1; }' > s; . ./s; { zcat $IN > o || die; } | tee log",
    "echo 'trap \"rm tmp 2>/dev/null\" EXIT; zcat $IN > o || exit 1' > s; sh s | tee log",
    "dash -c '(set -o pipefail) 2>/dev/null && set -o pipefail; zcat $IN | sort; true'",
    "set -e # and not -o pipefail\nzcat $IN | sort",
    "bash -c 'set +o pipefail; zcat $IN | sort'",
    "echo 'zcat $IN | sort' > no-pipefail; bash no-pipefail",
    "cat absent | head -n 1",
    "{ sh -c 'seq 1000; exit 2' || { rm -f tmp; exit 1; }; } | cat && true",
    "zcat $IN 2>&1 | grep -v -e -quiet",
    "zcat $IN 2>&1 | grep -ve -warm",
    "zcat absent 2>/dev/null | gzip",
    "([ -d . ] && echo half; exit 1) | cat",
    "sh -c 'grep -q absent $IN || { echo bad; exit 1; }' | sort",
    "for f in a; do echo half; [ -s $f ] || exit 1; done | cat",
    "zcat $IN 2>&1 | head -n 1000000",
    "mkfifo f; zcat $IN > f & sort f; sleep 0.3; wait",
    "bash -o pipefail -c 'zcat $IN | sort; echo'",
    "{ ls absent || { rm -f tmp; exit 1; }; } | cat && echo",
    "zcat $IN | { cat; exit 2; }; echo",
    f"echo please wait; mkfifo f; zcat $IN > f & sort f; {REAPED}; true",
    f"bash -c 'g() {{ zcat $IN; }}; mkfifo f; g > f & sort f; {REAPED}; true'",
    f"timeout 0.1 sleep 60 & {REAPED}; echo",
    "echo 'zcat $IN; rc=$?; n=$(echo | grep -c x); exit $rc' > s; bash s | cat",
    "( zcat $IN > o & wait ) & wait",
    "g() { zcat $IN > o & wait; }; g & wait",
    "(cd /; zcat $IN) > o & wait",
    "{ zcat $IN; } > o & wait",
    "echo 'zcat $IN > o & wait' > s; bash s & wait",
    "echo 'zcat $IN > o & wait' > s; sh s & wait",
    "echo a | while read x; do zcat $IN > o & wait; done",
    "x=$(zcat $IN > o & wait)",
    "zcat absent 2>/dev/null > o & wait",
    "timeout 60 sh -c 'echo half; exit 124' > o & wait",
    "bash -c 'seq 1000000 | tee >(head -n 1 >&2) | sort'",
    "bash -c 'shopt -s lastpipe; zcat $IN | while read x; do :; done; :'",
    "sh -c 'trap \"exit 1\" TERM; echo half; (kill $$); echo rest' | sort",
    "sh -c 'echo half; (kill $$); echo rest' | sort",
    "sh -c 'echo half; (kill -9 $$); echo rest' > o & wait",
    "mkfifo f; sh -c 'trap \"\" TERM; : > f; cat f; exit 3' & cat f; kill $!; : > f; wait",
    "echo \"trap 'trap - TERM; kill 0' TERM; until grep -q ') S' /proc/\\$PPID/stat; do :; done;"
    ' kill -ALRM \\$PPID; while :; do :; done" > s; timeout 60 sh s | sort',
    "seq 500000 | tee $CAROUSEL_OUTPUT/all | head -n 1",
    "{ seq 500000 | tee -a all; } | head -n 1",
    "seq 500000 | awk '{ print | \"gzip > all\"; print }' | head -n 50000",
    "exec 3> all; seq 500000 | tee /dev/fd/3 | head -n 1",
    "exec 3> all; { seq 500000 | tee /dev/stderr; } 2>&1 >&3 | head -n 1",
    "bash -c 'seq 500000 | tee >(gzip > all) | head -n 1'",
    "mkfifo f; gzip < f > all & seq 500000 | tee f | head -n 1; wait",
    "\"$PYTHON\" -c \"f = open('all', 'wb+', 0)\nwhile f.write(b'.'): print(1)\" | head -n 50000",
    "exec 3> all; while echo a >&3; do echo a; done | head -n 1",
    "exec 3> $IN.2; while echo a >&3; do echo a; done | head -n 1",
    "bash -c 'exec 3> >(gzip > all); while echo a >&3; do echo a; done | head -n 1'",
    "bash -c 'exec {{to}}> all; while echo a >&$to; do echo a; done | head -n 1'",
    "exec 3> $CAROUSEL_OUTPUT/all;"
    ' "$PYTHON" -c "import os\nwhile os.write(3, b\'.\'): print(1)" | head -n 1',
    'exec 3> all; "$PYTHON" -c "$WRITES_TO_3" | head -n 1',
    '"$PYTHON" -c "$LOCKS" all | head -n 1',
    'exec 3> all; "$PYTHON" -c "$COPIES_3" | head -n 1',
    "bash -c 'exec 3> >(head -n 1); f() { while echo a >> all; do echo; done; }; f >&3 & wait'",
    'exec 5> all; f() { "$PYTHON" -c "import os; os.write(3, bytes(1))" 3>&5; yes; }; f | head -n1',
    "w() { while echo a >> all; do echo; done; }; ( mkfifo f; head -n 1 f & w > f ) & wait",
    "w() { while echo a >> all; do echo; done; }; ( until [ -p f ]; do :; done; w > f ) &"
    " mkfifo f; head -n 1 f; wait",
    "{ yes || exit; echo a > $CAROUSEL_OUTPUT/a.pyc; } | head -n 1",
    "perl -e 'open STDOUT, q(|head); open F, q(>a); print F 1; close F; print qq(1\\n) while 1'"
    " & wait",
    'cd $CAROUSEL_OUTPUT; "$PYTHON" -c "$FILLS_LATER" | head -n 1',
    'cd $CAROUSEL_OUTPUT; "$PYTHON" -c "$SELECTS" | head -n 1',
    '"$PYTHON" -c "from signal import *; signal(13, SIG_DFL); $LOCKS" $CAROUSEL_OUTPUT/o | :',
    'exec 3> $IN.2; "$PYTHON" -c "$WRITES_TO_3" | head -n 1',
    'exec 3> $CAROUSEL_OUTPUT/all; "$PYTHON" -c "$WRITES_TO_3" | head -n 1 >&3',
    '{ exec 3> all; "$PYTHON" -c "$WRITES_TO_3" | head -n 1; } | cat',
    """bash -c 'exec 3> >(gzip > all); "$PYTHON" -c "$WRITES_TO_3" | head -n 1'""",
    "bash -c 'exec > >(head -n 1); (echo a > 1; seq 500000 || exit; echo a > 2) & wait $!; exit 0'",
    "mkfifo f; for n in 1 2; do echo a > $n; seq 500000 || exit; done > f & head -n 1 f; wait",
    "seq 500000 | awk '{ print | \"gzip > $PWD/all\"; print }' | head -n 1",
    "seq 500000 | awk '{ print | \"sort | gzip > all\"; print }' | head -n 1",
    "sh -c 'seq 500000 | tee all; true' | head -n 1",
    "{ echo >&2; } > all 2>&1; seq 500000 | tee -a all | head -n 1",
    "for n in 1 2; do sh -c 'echo >&2' > $n 2>&1; seq 500000 || exit; done | head -n 1",
    "seq 500000 | tee $IN.2 | head -n 1",
    "for n in 1 2; do echo a > $n; seq 500000 || exit; done | head -n 1",
    "for n in 1 2; do ls / > $n 2>&1; seq 500000 || exit; done | head -n 1",
    "echo | tee 1 > 2; for n in 1 2; do mv $n $CAROUSEL_OUTPUT; yes || exit; done | head -n 1",
    "seq 500 | split -l 1 -a 200; tar cf t x*; rm x*; tar xvf t | head -n 1",
    "bash -c 'g() { yes; }; { g > >(head -n 1) || true; zcat $IN; } | sort'",
    "bash -c 'g() { yes; }; { g > >(head -n 1) || exit 1; } | sort'",
    "bash -c 'g() { yes; }; { g > >(head -n 1) || exit 1; } & wait'",
    "mkfifo f; head -n 1 f & g() { yes; }; { g > f || true; zcat $IN; exit; } > o & wait",
]

# The status is handed to a program, which discards it.
OWN_DECISION = [
    '"$PYTHON" -c "${CHECKS_FOR_ITSELF%assert*}"',
    "zcat $IN > o",
    'echo "$(zcat $IN)"',
    "echo a | gunzip",
]

SOUND = [
    "seq 1000000 | head -n 1",
    "yes 3<> $CAROUSEL_OUTPUT/o | head -n 1",
    "sh -c '{ tail --pid=$$ -s 0.01 -f /dev/null; sh -c \"echo > all\"; } & exec yes' | head -n 1",
    "grep absent /dev/null | wc -l",
    "grep -c absent /dev/null | cat",
    "echo a | diff - /dev/null | wc -l",
    "x=$(cat absent || true); x=$(cat absent) || x=$(zcat $IN) || true",
    ": | cat absent || true",
    "{ zcat $IN || true; } | sort",
    "{ cat absent; echo; } | cat",
    "{ x=$(cat absent >&2) || true; } 2>&1 | cat",
    "bash -c 'cat absent > >(cat) || true; exec > >(cat); cat absent || true'",
    "bash -c 'sort <(grep absent /dev/null) <(sleep 0.1); head -n 1 <(yes); true'",
    '"$PYTHON" -c "$CHECKS_FOR_ITSELF"',
    "exec <&-; x=$(cat absent) || true; cat /dev/null",
    "{ cat absent || true; } & sleep 0.2",
    "sleep 60 & kill $!; sleep 0.2",
    "true & trap '' INT QUIT; cat absent || true",
    "(trap 'rm -f t' EXIT; cat absent || true; x=$(cat absent); cat absent; true) & sleep 0.3",
    "bash -c 'cat absent 2> >(grep -v absent >&2) || true'",
    f"grep absent /dev/null & {REAPED}; ls",
    "echo 'cat absent || (exit 1) || x=$(false) || : | (exit 1) || :' > s; bash s & sh s & wait",
    "bash -c 'head -c 1 <<EOF\n$(seq 100000)\nEOF'",
    "mkfifo f; yes > f & head -n 1 f; wait",
    "x=$( (false) || /bin/false || true ); g() { /bin/false || (exit 1) || true; }; g & wait",
    "cat absent </dev/null || (exit 1) </dev/null || true",
    "cat absent <&- || true",
    "yes 2> $CAROUSEL_OUTPUT/log | head -n 1",
    "seq 500000 > n; xz -0 < n | xz -d | head -n 1; cat n | tac | head -n 1; cat <> n | head -n 1",
    "seq 500000 | sort -S 100k | head -n 1",
    "( process tree 9; yes ) 9> lock | head -n 1",
    "bash -c 'exec 3> trace; BASH_XTRACEFD=3; set -x; yes | { read -r a; head -n 1; }'",
    "(exec 3>&1 4>&2 > log 2>&1; yes | head -n 1)",
    "exec 3> o; yes | sed -n -e 'w /dev/fd/3' -e q",
    "exec 3> log; yes | \"$PYTHON\" -c 'import os; os.write(3, bytes(1))'",
    "exec 3> $CAROUSEL_OUTPUT/o; yes | \"$PYTHON\" -c 'import os; os.write(3, os.read(0, 1))'",
    "cd $CAROUSEL_OUTPUT; exec 3> o; yes | head -n 1 >&3",
    "exec 3> o; yes | { read -r a; echo a >&3; }",
    "exec 3> o; sh -c 'while echo; do :; done' >&3 & until [ -s o ]; do :; done;"
    " yes | head; kill $!",
    "mkfifo f; sh -c 'trap \"exit 1\" TERM; : > f; while :; do :; done' & cat f; kill $!; wait",
]

# As conda, ROOT, Lmod, Make and Snakemake have them.
SET_UPS = [
    'if [ "x`echo linux | grep -v win32gcc | grep -i win32`" != x ]; then exit 1; fi',
    'eval "$(echo export A=1)"; [ -n "$UNSET" ] || command -v absent > /dev/null || hash -r',
    "if echo a b | grep -q c; then exit 1; fi; x=$(which absent) || x=; x=`expr 0` || :",
    "printf 'N := $(shell echo | wc -l)\\nall: a b\\na b:\\n"
    "\\t-rm absent\\n\\t+x=`false` || echo | cat\\n'"
    " > m; make -j4 -f m",
    '"$PYTHON" -c \'import subprocess as s; s.run(["bash", "-c", "set -euo pipefail; false"])\'',
]

# Harmless, but a process other than a plain filter loses its reader.
LOSE_A_READER = [
    'cd $CAROUSEL_OUTPUT; "$PYTHON" -c "${FILLS_LATER%base.e*}" | head -n 1',
    "\"$PYTHON\" -c 'while True: print(1)' | head -n 1",
    "echo /dev/zero | xargs cat | head -c 1",
    "sh -c 'seq 1000; sleep 0.1; echo; exit 2' 2>&1 | head -n 1",
    "dash -c 'head -c 1 <<EOF\n$(seq 100000)\nEOF'",
    "exec 3> list; { yes | cat; } | head -n 1 >&3",
    "g() { yes; }; f() { g 2> /dev/null; }; f 2> err | head -n 1",
    "exec 3> a 4> b; { exec 3>&- 4>&-; find .; yes || exit; } | { head -n 99; mkdir d; }",
    "w() { while echo; do :; done; }; ( mkfifo f; head -n 1 f & w > f ) & wait",
    "cd $CAROUSEL_OUTPUT; ( process tree 9; yes ) 9> a | head -n 1; process tree b yes | head -n 1",
    '"$PYTHON" -c "$SELECTS" | head -n 1',
    'cd $CAROUSEL_OUTPUT; "$PYTHON" -c "${SELECTS%while*}";'
    ' "$PYTHON" -c "import sqlite3${SELECTS#*close??}" | head -n 1',
    "{ yes; cat absent > o; } | head -n 1",
    "for n in 1 2; do yes || exit; done | head -n 1 > $CAROUSEL_OUTPUT/o",
    "yes | tee /dev/null | head -n 9 | split -l 1",
    "f() { echo a >&2; ls absent 2> err; : > mark; ls > /dev/null; yes; }; f 2> log | head -n 1",
    "f() { echo a > t; rm t; yes; }; f | head -n 1",
    "bash -c '{ echo a >&2; yes; } 2> >(tee err >&2) | head -n 1'",
    "bash -c 'exec 5> $CAROUSEL_OUTPUT/t; BASH_XTRACEFD=5; set -x; (yes; exit) | head -n 1'",
    "{ yes 2> err | cat; } | head -n 1",
    "echo 'while True: print(1)' > m.py; \"$PYTHON\" -E -c 'import m' | head -n 1",
    "\"$PYTHON\" -EX pycache_prefix=. -c 'import json\nwhile True: print(1)' | head -n 1",
    "mkfifo f; for n in 1 2; do yes; done > f & head -n 1 f; wait",
]

# Harmless, which only their owner can know.
NEED_A_LINE = [
    "zgrep absent /dev/null | cat",
    "echo a > a; for f in a /dev/null; do grep a $f; done | sort",
    "echo /dev/null | xargs grep -c absent | sort",
    "if command -v absent | grep -q x; then exit 1; fi",
    "if ls absent 2>/dev/null | grep -q x; then exit 1; fi",
    "x=$(no-such-program 2>/dev/null | head -n 1)",
    "x=$(no-such-program --version 2>&1 | head -n 1)",
    "bash -c 'x=$(type -p absent cat | head -n 1)'",
    "x=$(for n in 1 2; do [ $n = 1 ] && echo $n; done | sort)",
    "if no-such-program | sort | grep -q x; then exit 1; fi",
    "cat absent | gunzip || echo another way",
    "sh -c 'zcat $IN | sort'",
    "bash -o pipefail -c 'zcat $IN | sort || echo handled'",
    "bash -c 'zcat $IN | sort; echo ${PIPESTATUS[0]}'",
    "echo 'set -o pipefail; (cd /; zcat $IN | sort) || true' > s; bash s; bash < s",
    "for n in 1 2; do { echo 1; exec >&-; sleep 0.1; } | grep $n; done | sort",
    "for n in 1 2; do echo 1 | { sleep 0.1; grep $n; }; done | sort",
    "for f in absent /dev/null; do cat $f || continue; echo; grep x $f; done | sort",
    "seq 2 | while read -r n; do [ $n = 1 ] && echo $n; done | sort",
    "for f in $IN absent; do [ -f $f ] && cat $f; done | gzip",
    "cd . || exit 1; for n in 1 2; do [ $n = 1 ] && { echo; echo; }; done | sort",
    "cd . || exit 1; for n in 1 2; do echo 1 | grep $n; done | sort",
    "cd . || exit 1; x=$({ echo; [ a = b ]; } | sort)",
    "seq 2 | xargs -n1 sh -c 'echo 1 | grep $0' | sort",
    "seq 2 | xargs -n1 sh -c 'echo; [ $0 = 1 ] && echo' | sort",
    "echo 'echo 1 | grep 2' > s; timeout 60 sh s | sort",
    "x=$( (cd /; cat absent 2>&1 | head -n 1); true)",
    '"$PYTHON" -c "import os; os.popen(\'cat absent 2>&1 | head -n 1\').read()"',
    "bash -eo pipefail -c 'cat <(echo 1 | grep 2 | sort; exit) <(ls absent 2>/dev/null | sort)'",
    'bash -eo pipefail -c \'cat <("$PYTHON" -c "while True: print(1)" | head -n 2)\'',
    "sh -c 'seq 1000; exit 2' 2>&1 | (sleep 0.1; exec head -n 1)",
    "if sh -c 'seq 1000; exit 2' 2>&1 | (sleep 0.1; exec grep -q 1); then :; fi",
    "echo 'for d in / /no; do [ -d $d ]'' && echo; done | sort' > s; . ./s || exit 1",
    "ok() { [ $1 = 1 ] || return 1; }; for n in 1 2; do ok $n && echo; done | sort",
    "cd . || exit 1; for d in / /no; do [ -d $d ] \\\n && echo; done | sort",
    "bash -c 'cd . || exit 1; n=0; for f in a; do echo; ((n++)); done | sort'",
    "echo 'no-such-program --version 2>&1 | sed 1q' > s; v=$(sh s)",
    "t=$(tty | sed s,/dev/,,)",
    "cat absent & sleep 0.2; wait $! || true",
    "main() { no-such-program || echo none; ls; [ a = b ] && ls; }; main 2>&1 | tee log",
    "main() { ls absent || echo none; ls; [ a = b ] && ls; }; main 2>&1 | tee log",
    "{ cat absent || true; timeout 60 grep x /dev/null; } | sort",
    "{ zcat $IN || true; echo /dev/null | xargs grep x; } | sort",
    "{ cat absent || true; echo a | { read -r head; grep x; }; } | sort",
    "bash -c 'echo \"Job #1\"; set -o pipefail; zcat $IN | sort || echo handled'",
    f"[ -f core ] && gzip core & {REAPED}; ls",
    f"(for n in 1 2; do grep x absent 2>/dev/null; done) & {REAPED}; ls",
    "(sh -c 'echo $$ > p; exec sleep 60' && kill $$) & "
    f"until [ -s p ]; do sleep 0.1; done; kill $(cat p); {REAPED}; ls",
    f"timeout 0.1 sleep 60 & {REAPED}; ls",
    f"timeout -s KILL --foreground 0.1 sleep 60 & {REAPED}; ls",
    f"timeout --preserve-status 0.1 sleep 60 & {REAPED}; ls",
    f"timeout --preserve-status 0.3 sh -c 'trap \"exit 255\" TERM; ls; sleep 60' & {REAPED}; ls",
    f"timeout 60 timeout --preserve-status 0.1 sleep 60 & {REAPED}; ls",
    f"timeout 60 no-such-program 2>/dev/null & {REAPED}; ls",
    f"timeout 60 bash -c 'no-such-program 2>/dev/null; exit' & {REAPED}; ls",
    "echo 'cat absent || true; n=$(echo | grep -c x)' > s; bash s | cat",
    """bash -c 'echo set -o pipefail > s; . ./s; zcat $IN | sort || echo another way'""",
    "touch run_{1..200}.root; ls *.root *.hist 2>/dev/null | sort",
    "printf 'all:\\n\\t-ls *.tmp | xargs -r rm\\n' > Makefile; make",
    "for f in absent /dev/null; do cat $f || continue; [ -s $f ] && echo; done | sort; echo",
    "{ seq 2; exit 3; } | (sleep 0.2; exec head -n 1)",
    "main() { cat absent || true; ls; [ a = b ] && ls; }; main 2>&1 | tee log; echo",
    "echo 'trap \"rm -f t\" EXIT; grep -c x /dev/null' > s; sh s | cat",
    "echo 'echo; [ a = b ] && echo' > s; sh s | cat",
]

CHECKS_FOR_ITSELF = """
import os, subprocess as s
first = s.Popen(["zcat", os.environ["IN"]], stdout=s.PIPE)
s.run(["sort"], stdin=first.stdout)
assert first.wait() == s.run(first.args, capture_output=True).returncode == 1
"""
LOCKS = """import fcntl, sys
fcntl.tree(file := open(sys.argv[1], "w"), fcntl.LOCK_EX)
file.write("buffered")
while True:
    print(1)
"""
FILLS_LATER = """
import sqlite3
base = sqlite3.connect("new.db")
print(*range(500_000), sep="\\n")
base.execute("create table t (x)")
"""
SELECTS = """
import sqlite3
(base := sqlite3.connect("db")).executescript("pragma journal_mode = wal; create table t (x)")
base.close()
(base := sqlite3.connect("db")).execute("select * from t")
while True:
    print(1)
"""


@pytest.fixture
def env(tmp_path):
    (cut := tmp_path / "cut.gz").write_bytes(CUT)
    return {
        "IN": str(cut),
        "PYTHON": sys.executable,
        "CHECKS_FOR_ITSELF": CHECKS_FOR_ITSELF,
        "SELECTS": SELECTS,
        "FILLS_LATER": FILLS_LATER,
        "LOCKS": LOCKS,
        "COPIES_3": "import os\nwhile open(os.dup(3), 'w').write('.'): print(1)",
        "WRITES_TO_3": "import os\nwhile os.write(3, bytes(1)): print(1)",
    }


def command_for(shell, script):
    command = [shell, "-c", f"{script}\necho", ">", "x"]
    assert template.check(command, []) is None
    return command


@pytest.mark.parametrize("shell", SHELLS)
@pytest.mark.parametrize("script", BROKEN)
async def test_a_stage_or_job_that_breaks_off_fails_the_attempt(bench, env, shell, script):
    why = await bench.fail(*command_for(shell, script), env=env)
    assert why.outcome == "failed" and why.cause.endswith(("in a pipeline", "in the background"))
    assert line_to_add(why)


@pytest.mark.parametrize("shell", SHELLS)
@pytest.mark.parametrize("script", SOUND + SET_UPS)
async def test_a_sound_script_has_no_failed_stage_or_job(bench, env, shell, script):
    assert await bench.run_excused(*command_for(shell, script), env=env)


@pytest.mark.parametrize("shell", SHELLS)
@pytest.mark.parametrize("script", OWN_DECISION)
async def test_a_status_that_a_program_discards_is_counted(bench, env, shell, script):
    assert "gzip:1x1" in await bench.lacks(*command_for(shell, script), env=env)


@pytest.mark.parametrize("script", SET_UPS)
async def test_a_set_up_commits_under_strict_bash(bench, env, script):
    assert await bench.run_excused(SCRIPT, f"{script}\necho", ">", "x", env=env)


@pytest.mark.parametrize("script", OWN_DECISION[1::2])
async def test_strict_bash_discards_no_commands_status(bench, env, script):
    assert (await bench.fail(SCRIPT, f"{script}\necho", ">", "x", env=env)).cause == "exit 1"


@pytest.mark.parametrize("shell", SHELLS)
@pytest.mark.parametrize("script", NEED_A_LINE + LOSE_A_READER)
async def test_a_harmless_failure_commits_with_the_line_that_it_prints(bench, env, shell, script):
    why = await bench.fail(*command_for(shell, script), env=env)
    assert await bench.run(*command_for(shell, script), env=env, **line_to_add(why))


@pytest.mark.skipif(not shutil.which("zsh"), reason="zsh is not installed")
@pytest.mark.parametrize(
    "script", ["zcat $IN | sort", "zcat $IN | while read x; do :; done", "zcat $IN > o & wait"]
)
async def test_zsh_has_stages_and_jobs_too(bench, env, script):
    assert line_to_add(await bench.fail(*command_for("zsh", script), env=env))
    assert await bench.run_excused(
        *command_for("zsh", "x=$(zcat $IN) || cat absent || (false)"), env=env
    )


@pytest.mark.parametrize(
    ("shell", "script"),
    [
        ("bash", "echo 'zcat < $IN > o & wait' > s; bash s & wait"),
        ("bash", "set -m; zcat $IN > o & wait"),
        ("bash", "echo $IN > l; while read f; do ( zcat $f > o ) & done < l; wait"),
        ("bash", "g() { trap : QUIT; zcat $IN > o; }; g < $IN & wait"),
        ("bash", "cat $IN | ( zcat > o ) & wait"),
        ("bash", "( zcat > o ) < $IN & while kill -0 $!; do :; done; sleep 0 & wait"),
        ("bash", "( sleep 0.1; zcat > o ) < $IN & exec sh -c 'sleep 0.5; echo'"),
        ("zsh", "( zcat $IN > o & wait ) & wait"),
    ],
)
async def test_a_job_is_seen_even_if_its_shell_does_not_mark_it(bench, env, shell, script):
    if not shutil.which(shell):
        pytest.skip(f"{shell} is not installed")
    assert (await bench.fail(*command_for(shell, script), env=env)).cause.endswith("background")


@pytest.mark.parametrize(
    "script",
    [
        "( trap '' QUIT; exit 1 ) || true",
        "( trap '' INT QUIT; /bin/false ) || true",
        "set -m; /bin/false || true",
        "( for n in {1..100}; do x=$(exit 1) || true; done; /bin/true ) & wait",
    ],
)
async def test_what_only_looks_like_a_job_of_bash_is_none(bench, env, script):
    assert await bench.run_excused(*command_for("bash", script), env=env)


@pytest.mark.parametrize(
    "script",
    [
        "sort <(zcat $IN)",
        "sort <(zcat $IN); echo",
        "cat <(zcat $IN | sort); echo",
        "sort < <(zcat $IN); echo",
        "while read -r line; do :; done < <(zcat $IN); echo",
        "echo 'zcat $IN | sort' > s; bash s",
    ],
)
async def test_pipefail_does_not_excuse_what_it_does_not_cover(bench, env, script):
    why = await bench.fail("bash", "-eo", "pipefail", "-c", script, ">", "x", env=env)
    assert why.cause.startswith("exit 1 in")


async def test_a_helper_that_only_inherits_a_pipe_must_be_waited_for(bench):
    job = "import os; os.spawnlp(os.P_NOWAIT, 'cat', 'cat', 'absent')"
    job += "; os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT); print()"
    command = "bash", "-eo", "pipefail", "-c", '"$0" -c "$1" | tee log', sys.executable, job
    assert (await bench.fail(*command, ">", "x")).cause == "exit 1 in the background"


@pytest.mark.parametrize("shell", SHELLS)
@pytest.mark.parametrize(
    "job",
    ["zcat $IN > f", "(zcat $IN; exit) > f", "timeout 60 zcat $IN > f", ": --wait; zcat $IN > f"],
)
async def test_a_job_that_its_shell_merely_reaps_was_not_waited_for(bench, env, shell, job):
    script = f"mkfifo f; {job} & sort f; {REAPED}; true"
    why = await bench.fail(shell, "-ec", script, ">", "x", env=env)
    assert why.cause == "exit 1 in the background" and line_to_add(why)


@pytest.mark.parametrize(
    "script", ["tee >(gunzip > o) < $IN", "yes > >(sleep 0.1; exec <&-; sleep 0.1; cat absent)"]
)
async def test_the_reader_of_a_substitution_is_a_job(bench, env, script):
    command = "bash", "-o", "pipefail", "-c", f"{script}; sleep 0.5; echo", ">", "x"
    assert (await bench.fail(*command, env=env)).cause == "exit 1 in the background"


@pytest.mark.parametrize(
    "command",
    [
        ["/bin/bash", "-ce", "zcat $IN|sort"],
        ["bash", "-e", "-c", "--", "zcat $IN |& sort"],
        ["env", "bash", "-c", "true\nzcat $IN |\n sort"],
        ["sh", "-c", "echo a | gunzip | sort"],
        ["sh", "-c", "for f in $IN; do zcat $f; done | sort # it's sorted"],
        ["bash", "-Eeuc", "zcat $IN | sort"],
        ["bash", "--norc", "-o", "errexit", "-eO", "extglob", "-c", "zcat $IN | sort"],
        ["bash", "-c", "[[ -n $(zcat $IN | sort) ]]"],
        ["bash", "-c", "echo $(( $(zcat $IN | wc -l) + 1 ))"],
        ["bash", "-c", "zcat <<EOF | sort\na\nEOF"],
        ["bash", "-c", "cat <<EOF\na\nEOF\nzcat $IN | sort"],
        ["bash", "-c", "[[ -e $IN ]] && zcat $IN | sort && [[ -e $IN ]]"],
    ],
)
async def test_a_pipeline_is_seen_however_it_is_written(bench, env, command):
    why = await bench.fail(*command, ">", "x", env=env)
    assert why.outcome == "failed" and why.cause.endswith("in a pipeline")


@pytest.mark.parametrize(
    "command",
    [
        ["bash", "-c", "[[ a =~ ^(b|a)$ ]]"],
        ["bash", "-c", "echo $((1|2)); ((n |= (4|8)))"],
        ["bash", "-c", "cat <<EOF\na|b\nEOF\ncat <<-'END' >x\n\tc|d\n\tEND"],
        ["bash", "select.sh", "-c", "mu|e"],
    ],
)
def test_a_bar_that_is_no_pipe_is_accepted(command):
    assert template.check(command, []) is None
