# A recall that failed with no words left an output waiting, with no alarm

Found by a model tester, on real processes.

**How it showed.** The site said `FAILED`, as StoRM does, and `why` said that the file was not on tape yet.

**Cause.** Only an `error` counted as a failure.

**Fix.** `FAILED` and `CANCELLED` count too. The output is refused, and asked for again within an hour.

**Test.** `tests/storage/export/test_archive.py`, `test_a_recall_may_fail_with_no_words`.
