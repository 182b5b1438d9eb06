# A witness that the next start needed was called `drained`

Found by a model tester, on real processes.

**How it showed.** One of a single coordinator's two witnesses was drained and destroyed, with no alarm. The next start waited for it for good.

**Cause.** `status` counted the witnesses that a commit needs, and a start needs more.

**Fix.** It asks the gate's own number. If too many are already destroyed, `witness_needed` stands, and the gate's message names `gone_witnesses`. The gate cannot heed `node destroyed` itself, since it runs before the catalog is read.

**Test.** `test_a_witness_that_a_start_needs_does_not_leave_unseen` in `tests/coordinator/test_watch.py`. The script holds, with its trigger and without.

**Cost.** With two or four witnesses, another must be named before one is retired.
