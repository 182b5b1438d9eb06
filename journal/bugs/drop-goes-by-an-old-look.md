# A drop could go by a look that was hours old

Found by a model, by reading, after [the same mistake in `collect`](collect-removes-long-after-its-look.md). Shown only in virtual time.

**Cause.** A look at 2,000 outputs told what it had seen only at its end, which at a slow store can be hours later.

**Fix.** After 30 s a look ends with the next output, and the others are asked for again.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_drop_at_a_slow_store_does_not_wait_until_its_look_is_old`.

**What is left.** A delete is refused whole or not at all, so its first files were seen as long ago as the command has run. A look that ends with a node's silence is older by that order's time limit, since [to discard it stopped all drops](flaky-store-stops-all-drops.md).
