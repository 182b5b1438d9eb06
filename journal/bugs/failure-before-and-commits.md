# A failure before `&&` does not end a script

**Open.** **Found** by a model tester. `xz -dc cut > hits && sha256sum hits`, with a line after it, commits.

**Cause.** Bash takes the left side for a question, and runs no `ERR` trap.

**Tried.** A `DEBUG` trap that looks at the last status caught it, and failed seven of seven sound lines, such as `[ -f x ] && ls` and `cat absent || true`.
A parser would spare the second kind, but not `which tool && ...`, `ls *.root && ...` or `gzip -t f && ...`. Those have the same syntax, processes and statuses as the broken line, so no rule on these can tell them apart.

**Test.** `tests/worker/test_bash_rules.py`, which is expected to fail.
