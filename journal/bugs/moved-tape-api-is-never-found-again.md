# A Tape REST API that moved was never found again

Found by a model tester, on real processes.

**How it showed.** The gateway called the old port for ever, while `library check` passed.

**Cause.** The address was looked up once in a process's life.

**Fix.** It is looked up again whenever it cannot be reached, or gives a bare 404.

**Test.** `test_an_api_that_has_moved_is_found_again` in tests/tape/gateway/test_holds.py.

**At the storage nodes.** `Archive` likewise kept its address through failures, and now forgets it after each. `test_an_api_that_has_moved_is_found_again` in tests/storage/export/test_archive.py shows it.

**The first fix did not cure the script,** as a later tester showed: there the old address answers 503, and the script had not been run again. The API is now looked up after every call that must be repeated, except at a rate limit. That costs one small GET for each failed call. `test_an_api_whose_old_address_says_that_it_is_down_is_found_again` shows it.
