# A trial that failed after its client had left kept its files in the buffer

**Found** by a model tester, on real processes. It stayed `held` until somebody cancelled it.

**Cause.** Only the command line cancelled it, so the Python client's samples stayed too.

**Fix.** The declaration says that it is a sample. The leader cancels one whose tasks all fail, or that has
only held tasks left (`coordinator/samples.py`).

**Test.** `tests/core/campaigns/test_reach.py`, `test_a_failed_trial_is_cancelled_though_nobody_waits_for_it`.
It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** One more stored field. A failed sample cannot be mended and retried, and one on tape that an earlier
release stored is not known as a sample.
