# A job whose output became a pipe after its birth was excused for a cut file

Found by a model tester, on real processes.

**How it showed.** `exec 3> >(head); f >&3 & wait` committed 4 of 3,000 rows.

**Cause.** Only a shell's child with a new pipe, or with one as its output, was watched.

**Fix.** So is one that is born with any pipe to write to, other than the log.

**Test.** That script in `tests/worker/test_roles.py`.

**Cost, and what else was considered.** More subshells pay for their redirections, such as those under `make -j`.

**The same mistake again.** A job that made a named pipe itself was not watched either. Now the shells above a `mkfifo` are. And a shell, or a shell's child, that loses its reader without having been watched has no excuse, so a further gap of this kind fails the attempt.
