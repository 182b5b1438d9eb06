# After a `suspend`, one stuck cartridge could take all of `staged_bytes`

Found by a model tester, on real processes. A `hold` or a `cancel` did the same.

**Cause.** [Requests that cannot be cancelled count against their cartridge](refused-cancel-stops-all-reads-unnamed.md), but only overdue ones were noted. Those that the leader took back earlier were not, so the next visit asked for the last eighth.

**Fix.** All are noted.

**Test.** `test_so_does_one_whose_reads_were_taken_back_before_they_were_overdue`, in tests/tape/gateway/test_holds.py.

**Cost.** At a site that serves a cartridge but refuses its cancels, a resumed campaign's reads of it go back to the leader until the earlier requests leave room.
