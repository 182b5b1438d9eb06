# A call of the Python client could hang for ever

In the labs `pilots 1` and `everything 1`, on full cores, several of the load's calls never returned, though the cluster was idle. One was a `wait` with a timeout of 5 s. So neither lab reached its verdict.

**Cause.** Beside a slow request, probes ask who leads, and are cancelled when the answer comes. The log of `everything` had such a probe marked as cancelling, and yet parked in its endless wait:
its HTTP call had swallowed the cancellation. The request then waited for the probe to end.

**The first cure failed.** After its call, a probe raised the cancellation itself if one was pending. Two calls still hung for good in a run of the checker on three crowded cores, just after a leader was killed.

**Where it was swallowed.** aiohttp enters the timer of `ClientTimeout(total=...)` twice, one inside the other. If the time has run out, each exit takes one cancellation back from the task.
So a caller's cancellation in the same turn of the loop becomes a `TimeoutError`, and nothing is pending any more. On a starved machine, many timers fall due in one turn.

**Cure.** The probes of clients and of nodes use `asyncio.timeout`, which takes back only its own cancellation. `tests/client/test_probe_cancel.py` makes both timers due at once, and fails with aiohttp's.
Webhooks and the calls to a Tape REST site still use `total`.
