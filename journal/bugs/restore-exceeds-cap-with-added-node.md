# After a restore the buffer passed its cap if the absent node had been added since the backup

Found by a model tester.

**How it showed.** 47 kB under a cap of 40 kB.

**Cause.** Only nodes that the catalog knew were waited for. The fix and the tests are those of [the retired
node](restore-with-retired-node-freezes-shares.md).

**Rerun.** The tester's script holds, with its trigger and without.
