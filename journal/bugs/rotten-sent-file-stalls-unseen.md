# A rotten sent file stopped its campaign, and nothing said so

Found by a model tester, on real processes.

**How it showed.** With a single coordinator there was no commit in 200 s, no alarm, and no line in its log.

**Cause.** A coordinator handed the file out unchecked, and the worker's refusal never came back to it. A bad bulk file had no alarm, however it was found.

**Fix.** The file is summed as it goes out, by `checked.watch`, which serves other coordinators in the same way. A copy that has vanished counts as bad too.
Several coordinators then mend it. A leader that cannot raises `bulk_file_damaged`.

**Test.** `test_a_sent_file_that_rots_has_an_alarm_until_it_is_put_back` in `tests/coordinator/test_sent.py`.

**Cost.** A SHA-256 of at most 200 MB/s, in threads.
