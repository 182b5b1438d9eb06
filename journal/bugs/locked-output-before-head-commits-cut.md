# A stage was excused because its locked output was still in a buffer

Found by a model tester, on real processes.

**How it showed.** `reco OUT | head` committed 11 of 500 rows.

**Cause.** A locked file that was empty when the reader left passed for a mere lock, for good.

**Fix.** An output never does. Another such file counts if it has bytes when the stage ends.

**Test.** The scripts with `LOCKS` in `tests/worker/test_roles.py`.

**Cost, and what else was considered.** At first this [failed mere locks in the output](lock-in-output-fails-stage.md).
