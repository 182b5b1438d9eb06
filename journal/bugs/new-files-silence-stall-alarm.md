# New files silenced the stall alarm of an open campaign

Found by a model tester, on real processes.

**How it showed.** With no worker and an `inventory add` every few seconds, no alarm rose. With one a minute, hooks were told "Cleared" after each.

**Cause.** The time without progress began anew with every line of the campaign's history.

**Fix.** `Stalls.note` sees the records themselves. New tasks restart the time only if no earlier one was waiting, and an `amend` only if the campaign has a worker and a task to run.

**Test.** `tests/core/views/test_awaited.py`: `new_files_restart_the_time_only_of_a_campaign_that_had_nothing_to_do`.

**Cost, and what else was considered.** To ignore new tasks altogether would have raised the alarm for the first file after a quiet week.
