# A failover let a campaign pass its `max_running`

Found by a model tester, on real processes, with the script `crowds/failover-passes-max-running.py`.

**How it showed.** With `max_running = 2`, four attempts ran, after one worker reached the new leader 2 s later than another.

**Cause.** Newly staged files are dispatched while workers are still awaited, and the count of attempts lacked the late worker's.

**Fix.** Such a campaign starts nothing until as many workers are back as the last leader had, or else until the grace is over. See [lease-lent-again-within-grace](lease-lent-again-within-grace.md).

**Test.** `tests/core/tasks/test_workforce_failover.py`, `test_max_running_counts_the_attempts_of_workers_that_are_not_back`.

**What failed, and wrong guesses.** Holding dispatch only while workers are awaited, which is 3 s, would have cured the script and not a worker that is 10 s late. The first fix failed a seeded test of failovers in a row: after 3 s a leader passed on a count without the absent workers, so the next one took all to be back. It now counts them for the whole grace.

**Cost.** If a worker is missing, or the count is not known, such a campaign starts no attempt in a leader's first 15 s.
