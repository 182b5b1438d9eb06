# `collect` removed last versions once their successors' dead folder had been left

Found by a model tester, on real processes.

**How it showed.** A `collect` waited for a dead route, to which a redo had delivered with `drop`. After the alarm's `amend --no-destination`, it removed the old files, and none was left.

**Cause.** Nodes look only at a campaign's present folders, but a successor counted wherever it had been dropped. A clerk also posted tombstones whose `collect` had been stopped meanwhile.

**Fix.** Leaving a folder stops a `collect` for last versions, as replacing it does. Outputs that were delivered before, and that the nodes no longer have, count as successors only once the campaign is back there. To tell them apart by `ONCE_DELIVERED` [was wrong](collect-refuses-after-an-earlier-move.md).

**Test.** `tests/core/outputs/test_lookout.py`, `test_no_last_version_goes_for_a_successor_in_a_folder_that_was_left` and the two after it.

**Cost, and what else was considered.** After a sound folder is left, such outputs need `--unreplaced`. To go on looking at folders that were left would make a `collect` wait for good, with no cure.

**Since then** [one look for the files](../seen-before-removal.md) has taken the place of this fix.
