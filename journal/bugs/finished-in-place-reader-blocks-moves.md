# An input was not moved for a pool though its reader in place had committed

Found by a model tester, on real processes.

**How it showed.** A pool that missed one node waited for as long as an `in_place` campaign over the same dataset ran any task.

**Cause.** The first form of [the fix for voided attempts](moved-shared-input-stops-in-place-pools.md) went by the whole campaign's attempts.

**Fix.** `Blame._is_read_in_place` looks at the attempts of the file's own readers. For a file with very many, any attempt of the campaign still counts.

**Test.** `test_it_is_moved_once_its_reader_in_place_has_committed`, in `tests/core/tasks/test_silence.py`.
