# After a restore the nodes gave up most of their shares if one had been drained since the backup

Found by a model tester.

**How it showed.** Four nodes were left with a twentieth of the cap each, and nothing committed.

**Cause.** The absent node's share of the backup's time counted beside the others' present ones. Each took the whole
excess off its own, and none could grow again. The fix and the tests are those of [the retired
node](restore-with-retired-node-freezes-shares.md).

**Rerun.** The tester's script holds, with its trigger and without.
