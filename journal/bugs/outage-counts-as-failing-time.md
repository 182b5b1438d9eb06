# `wait` took an outage for time in which every task had failed

Found by a model tester, on real processes.

**How it showed.** Tasks failed for 4 s, and the cluster was then out for 32 s. `wait` exited with 3, and the campaign completed unaided.

**Cause.** The client counted from its first sight of the breaker, by its own clock.

**Fix.** It adds up the gaps between answers, and counts at most 3 s of each.

**Test.** `tests/client/test_waiting.py`: `an_outage_does_not_count_as_time_in_which_tasks_failed`.

**Cost, and what else was considered.** Starting the count anew after each outage was rejected, since a wait on a flapping link would never end.
