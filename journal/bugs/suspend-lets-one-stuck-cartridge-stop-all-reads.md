# After a `suspend`, one stuck cartridge could take all of `staged_bytes`

Found by a model tester, on real processes. A `hold` or a `cancel` did the same.

**Cause.** [Requests that cannot be cancelled count against their cartridge](refused-cancel-stops-all-reads-unnamed.md), but only overdue ones were noted. Those that the leader took back earlier were not, so the next visit asked for the last eighth.

**Fix.** All are noted.

**Test.** `test_so_does_one_whose_reads_were_taken_back_before_they_were_overdue`, in tests/tape/gateway/test_holds.py.

**What that broke.** A model tester showed that the cartridge then had no room at all, though the site was only slow. Another campaign's 4 files there were not read in 75 s, and a resumed one began 13 s after the site served, not 2.
So until any of its uncancelled requests was overdue, a cartridge may have a further sixteenth. The 4 files are read again, and the resumed campaign begins after 2 s. `test_and_that_cartridges_other_files_are_still_read` shows it.

**Cost.** If such a cartridge is stuck after all, the others have a sixteenth, not an eighth. After a second `suspend`, its reads go back to the leader until the site serves some.
So they do after the first, if a file is larger than that sixteenth. Before this fix such a file could have the last eighth, but so could a stuck one. That case of the test is expected to fail.
