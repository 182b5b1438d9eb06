# The Lustre script released nothing past 52 files

Found by a model tester, on real processes.

**How it showed.** None of 400 files was released.

**Cause.** Lustre refuses a larger request, the script passed all its arguments on, and only a stage was halved.

**Fix.** The script calls `lfs` with 50 files at a time. The gateway halves any refused release, so a site's own command and a single bad file are covered too.

**Test.** `test_one_file_that_may_not_be_released_keeps_no_other` in tests/tape/gateway/test_holds.py.

**Cost, and what else was considered.** Halving costs two calls a file where all are refused, so it is done only at the first, second, fourth... try.
