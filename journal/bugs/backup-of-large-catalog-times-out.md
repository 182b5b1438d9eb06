# `backup` gave up on a catalog that took its disk over a minute to read

Found by a model tester.

**How it showed.** Exit 4 after 60 s of silence.

**Cause.** [The fix for rot](rotten-task-list-is-used.md) hashed every bulk file before the first byte was sent.

**Fix.** Each is hashed as it is sent. A bad copy is noted, so that it is replaced; the caller, which checks every byte
anyway, goes on to the next coordinator.

**What was tried.** Checking each just before it is sent would still be silent for as long as the largest takes.

**Tests.** `tests/coordinator/test_inquiries_large.py` and `test_rot.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** None.
