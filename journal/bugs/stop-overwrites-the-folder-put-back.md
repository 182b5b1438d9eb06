# A stopping coordinator overwrote the current log that had been put back

Found by a model tester, on real processes.

**How it showed.** A single coordinator on an old copy was told to wait for its current folder. The operator put that back and restarted it, and the current log was gone.

**Cause.** [A fix](lone-coordinator-commits-onto-broken-log.md) mends the log from memory, and took any other log for damage.

**Fix.** A condemned coordinator mends nothing. Nor does one whose open file is no longer the one in the folder.

**Test.** `test_another_log_that_is_put_in_its_place_is_no_damage` in tests/consensus/test_segments.py.

**Cost, and what else was considered.** A log whose current file is deleted is no longer mended: the term ends instead.
