# A plain suspension now and then handed back a sound pipeline

Found by a model tester, on real processes.

**How it showed.** It happened in each of 8 runs of 20 suspensions.

**Cause.** The [sentry](frozen-pilot-commits-cut-output.md) could get its core after the `CONT` had been dealt with, which passed for a second suspension with no `STOP`.

**Fix.** Once its clock has moved, the shepherd waits until it sleeps again.

**Test.** The last of `tests/worker/test_sentry.py`.
