# Files that were moved on are called lost, though the forgotten redo replaced nothing

**Open.** Found by a model tester, on real processes.

**How it shows.** `drop`, a backup, a redo without `replace_superseded`, a restore, and `resume` without giving the redo again. Each output whose file the owner has moved on counts as lost, and `wait` exits with 7.

**Cause.** [`resume` looks for all dropped outputs](dropped-and-replaced-counts.md). The log's head says only that the campaign was redone.

**What was weighed, and not built.** The head could say whether the redo replaced files. But a later amendment can make it do so, as can the setting of any step, and each would have to be told too. To miss one would count removed files as delivered, which is worse.
Nothing is removed meanwhile. The owner can give the redo again before `resume`, or [put the files back](put-back-stays-lost.md).

**Test.** `tests/coordinator/test_superseding_restored.py`, `a_file_that_was_moved_on_is_not_lost_for_a_redo_that_replaced_nothing`, expected to fail.

**Cured** since, by [writing each path once](../write-once.md). The code and the tests named above are gone.
