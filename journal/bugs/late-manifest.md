# A manifest that lands after a restore has read the others lists forgotten outputs

Found by the random walks of `tests/trials/test_write_once.py`, and not seen on real processes.

**Cause.** A restored leader marks as `forgotten` the outputs that it reads of and does not know. A manifest whose request is on its way from before the
cluster stopped until after that reading is never read. Its outputs are whole and were once committed, but their tasks run again, so each has two that stand.
The catalog, `--link` and `collect` are right all the same.

**Tried, on paper.** A line that voids every earlier manifest past the backup's. It makes each reader keep numbers, and a later restore of a later backup
would have to know in which manifest each output is. To read a second time only moves the window.

**Test.** `test_a_manifest_that_lands_after_the_reading_makes_no_forgotten_output_stand`, which is expected to fail.
