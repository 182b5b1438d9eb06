# `logs` gave an earlier attempt when leaders' clocks differed

Found by a model tester, on real processes, with the script `votes/logs-gives-older-attempt-by-clock.py`.

**How it showed.** A task failed under a leader whose clock was a minute ahead, and again under the next. `logs` showed the first failure.

**Cause.** Attempts were sorted by their time.

**Fix.** They are sorted by their place in the log, in `logs` and in a story. `failures` takes a group's latest by the attempt's number.

**Test.** `tests/coordinator/test_inquiries.py`, `test_attempts_keep_their_order_whatever_the_leaders_clocks_said`.

**What failed, and wrong guesses.** A story cannot be sorted by the log alone, since a campaign's decisions have only times. Attempts and decisions each keep their true order, and are merged by time.

**Cost.** None.
