# A drop could go by a look that was hours old

Found by a model, by reading, after [the same mistake in `collect`](collect-removes-long-after-its-look.md). Shown only in virtual time.

**Cause.** A look at 2,000 outputs told what it had seen only at its end, which at a slow store can be hours later. It did so even if it ended because the place had failed.

**Fix.** After 30 s a look ends with the next output, and the others are asked for again. Nothing is dropped by a look that has met an outage.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_drop_at_a_slow_store_does_not_wait_until_its_look_is_old` and the one after it.

**What is left.** A delete is refused whole or not at all, so its first files were seen as long ago as the command has run.
