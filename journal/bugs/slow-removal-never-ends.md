# A `collect` never ends at a very slow store

**Ended** by [holding the successors](late-removal-takes-last-version.md), which replaced the code and the tests that are named here.

Found by a model, by reading. A model tester saw its retries on real processes, for ten minutes. Open.

**Cause.** An order has about 1,000 files, or one larger output, and at most 640 s. One that runs out of time begins again with its first file, and an object store takes as long over a file that is gone.

**What made it worse.** Such an order was never recorded as done, but it used to go on and remove its files. Now that [it lapses](late-removal-after-collect-has-spared.md), its last files stay. In the tester's run, 1,235 files were left after ten minutes, and 350 before that change.

**A fix to try.** Go on from the last file that was removed, as [a look does](slow-store-refuses-delete.md).

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_collect_ends_at_a_store_that_takes_long_over_each_file`.
