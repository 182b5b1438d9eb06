# After a failover, a campaign's last attempt hung with no duplicate

Found by a model tester, on real processes, with the script `record/failover-forgets-the-straggler.py`.

**How it showed.** It had run for nine times as long as the others, beside 15 free slots.

**Cause.** An attempt is overdue by a fit to five or more run times of this term. With no task left to end, the new leader never had them.

**Fix.** Until it has, it goes by the catalog's means: an attempt is overdue after four times the mean run time, or more in proportion if its input is larger than the mean.

**Test.** `tests/core/tasks/test_workforce_failover.py`, `test_a_new_leader_with_no_run_time_of_its_own_still_duplicates_a_straggler`.

**What failed, and wrong guesses.** Entering the mean as five samples is shorter. But those have no spread, so every task of twice the mean would get a duplicate just after each failover.

**Cost.** Such a duplicate comes after four run times, and not two.
