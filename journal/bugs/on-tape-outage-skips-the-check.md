# An outage of a site's `stage` passed for a refusal, and a damaged file's copies were dropped

Found by a model tester, on real processes.

**How it showed.** A site answered 400 for 5 s, as dCache does without its bulk service. The offline file was taken at the site's word.

**Cause.** A cure for a stall had made every 400 and 401 a refusal.

**Fix.** After a refusal the node polls a request that does not exist, which needs no right to stage. If that fails alike, it is an outage. Otherwise it asks again, and only a second refusal counts.

**Test.** `tests/storage/export/test_archive.py`, `test_a_site_that_answers_a_poll_alike_is_down_and_has_not_refused`.

**Cost, and what else was considered.** Two more calls for each refusal. A site that always answers 400 or 401 to both gets an alarm. To believe a refusal once it has lasted some time was rejected, since an outage can last days.
