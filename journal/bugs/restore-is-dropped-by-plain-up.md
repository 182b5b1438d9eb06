# A restore was dropped in silence if its coordinator started half a second late

Found by a model tester, on real processes.

**How it showed.** The manual's own recipe gave the old catalog in 1 of 8 tries, with exit 0.

**Cause.** The witnesses had the restore's seal, but a seal looks like that of any forming which failed, after which a majority must go on.

**Fix.** A witness remembers that a seal was a restore's, and older logs then wait for all coordinators. If the storage nodes were down at the restore, nobody can know. So a majority
whose witnesses have all restarted waits 5 s for the rest, and a coordinator logs an error when its restore is dropped.

**Test.** `test_the_others_wait_for_a_restore_that_the_witnesses_know_of` in `tests/consensus/test_restore.py`. The script holds, with its trigger and without.

**Cost.** A stored field at the witnesses, and 4.5 s more for a start after a power cut without one of the coordinators.
