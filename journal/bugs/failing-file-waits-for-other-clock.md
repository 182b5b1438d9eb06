# A failing file waited for the last leader's clock

Found by a model tester, on real processes, with the script `votes/failing-file-waits-for-other-clock.py`.

**How it showed.** Under a leader whose clock was 5 h ahead, a file failed for some seconds. The next leader said "the next try is in 5.0 h".

**Cause.** The stored time of the next try was taken as it stood.

**Fix.** If the record lies in this leader's future, the try is brought forward by as much. So it never waits longer than its pause.

**Test.** `tests/core/recall/test_failing.py`, `test_the_next_try_does_not_wait_for_the_last_leaders_clock`.

**What failed, and wrong guesses.** Starting the whole pause again in each term needs no clock at all. But a pause grows to a day, so daily restarts would have put the try off for ever.

**Cost.** None.
