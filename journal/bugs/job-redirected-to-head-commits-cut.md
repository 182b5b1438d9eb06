# A job whose output became a pipe after its birth was excused for a cut file

Found by a model tester, on real processes.

**How it showed.** `exec 3> >(head); f >&3 & wait` committed 4 of 3,000 rows.

**Cause.** Only a shell's child with a new pipe, or with one as its output, was watched.

**Fix.** So is one that is born with any pipe to write to, other than the log.

**Test.** That script in `tests/worker/test_roles.py`.

**Cost, and what else was considered.** More subshells pay for their redirections, such as those under `make -j`.
