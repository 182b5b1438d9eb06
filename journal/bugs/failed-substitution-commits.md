# A failure in `echo "$(...)"` does not end a script

**Ended** by [the usual list and its two companion rules](../cut-outputs.md). The rest of this entry describes 0.5.0.

**Found** by a model tester. `echo "$(zcat cut.gz)"` commits what it got. So do `sort <<< "$(...)"`, `for x in $(...)` and `x="$(...) $(echo y)"`.

**Cause.** Bash drops the status of a substitution in a command's word.

**Tried.** The `ERR` trap does run within the substitution, and can report it. That caught both broken lines, and spared `... || true` and `if [ -n "$(which x)" ]`. It failed six sound lines of eight.
Two of those are even guarded: `if (( $(pgrep -c x) > 0 ))` and `grep -q a <<< "$(which x)" || true`. The others were `case $(which x)`, `$(zgrep -c ...)`, `$(expr 1 - 1)` and `for f in $(ls *.root)`.

**Tried next.** That trap together with what the tracer knows of the failed process. The trap ran for all 16 commands of [this table](failure-before-and-commits.md), and every rule there fails a sound one.

**Why no fix is possible.** `echo "$(cat {input} extra)" > {output}/all` is faulty if `extra` must exist, and sound if it is optional. The text, the system calls and the bytes are the same.
The manual of 0.4.0 says that such a line commits, so scripts may rely on it. A refusal at submit would also stop `echo "$(date)"`.

**Test.** `tests/worker/test_bash_rules.py`, which is expected to fail.
