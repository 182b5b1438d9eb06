# A worker that had lost the storage nodes stopped a campaign with `max_running`

Found by a model tester, on real processes.

**How it showed.** With `max_running = 1` nothing committed for 100 s, beside two idle workers.

**Cause.** Nothing was ever taken from such a worker, and its attempts count towards the limit. So their duplicates could not start.

**Fix.** After [the same wait as for a duplicate](cut-off-worker-keeps-first-tasks.md), the attempt is stopped, if the campaign is at its limit and another worker would take the task.
The wait doubles with each try, since a task's own upload may be what makes its worker miss its probes.

**Not chosen.** To leave such attempts out of the count. Their commands may still be running, so the limit would be passed.

**Tests.** In `tests/core/tasks/test_silence.py`. The script holds, with its trigger and without.

**Cost.** The attempt's work is lost, which is never more than the time that was waited for it.
