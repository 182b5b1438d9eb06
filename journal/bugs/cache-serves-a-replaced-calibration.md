# Workers gave a redo the old calibration, though tape and the buffer had the new one

**Found** by a model tester. A file with no checksum in the inventory was replaced by one of the same size. One redo committed with both.

**Cause.** The cache took a file's id and edition to name its bytes. Only a staged copy does.

**Fix.** The copy's number is part of the cache's key.

**Test.** `test_a_file_that_is_read_from_tape_again_is_no_cache_hit`.

**Not chosen.** Comparing the entry with the new copy's Adler-32. Small edits of a table can keep that sum: `121` and `202` have the same, and the test uses those.

**Cost.** Each worker fetches a shared input again once it has been staged anew, or has moved to another node.
