# One output with very many files stopped `collect` at a full folder

Found by a model tester, on real processes.

**How it showed.** Its tombstone, with 1,500 files, was larger than the reserve, and no other output had its turn.

**Cause.** A batch shrinks to one output, and no further.

**Fix.** After a failure such an output first gets a tombstone that lists 16 files. All its files then leave, and the whole tombstone follows.

**Test.** `tests/core/outputs/test_lookout.py`, `test_an_output_whose_tombstone_finds_no_room_gets_a_short_one_first`.

**Cost, and what else was considered.** One more manifest. Tombstones in pieces were rejected, since a reader may take the last one for the whole list. To skip the output would fail if all are large.
