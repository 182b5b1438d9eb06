# One `retry` was carried out twice after a lost answer

Found by a model tester, on real processes, with the script `python/retry-after-lost-answer-runs-twice.py`.

**How it showed.** A held task with `retries = 0` ran twice more after one `carousel retry`, whose first answer a relay had dropped.

**Cause.** A `retry` took several steps, of which a failover could lose the later ones. So a repeat was carried out anew, and took whatever had been held since.

**Fix.** A `retry` is now durable whole, in one batch ([answered-retry-is-lost-in-failover](answered-retry-is-lost-in-failover.md)). So its repeat gives the first outcome, and only waits again for the claims to bind.

**Test.** `tests/coordinator/test_calls.py`, `test_a_repeat_gives_the_first_outcome_and_takes_no_further_task`.

**What failed, and wrong guesses.** Nothing failed. To stop the rerun without first making the wish durable would have traded this bug for a lost retry.

**Cost.** None.
