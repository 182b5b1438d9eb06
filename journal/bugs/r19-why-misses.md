# `why` omitted the remedy that helps, or named one that does not

It was in the project's own records ([what-is-in-the-way](../what-is-in-the-way.md)). `bench/why.py --sites 4103 4111` showed it again, and a model set each wrong answer beside the leader's figures.

| what `why` said | the truth | fix |
| --- | --- | --- |
| the drives | Its files were nearly in, and 151 tasks then needed 15 slots. Twice those gained 81% | The pool is named too if the slots need 1.25 times as long as the reads |
| the drives, and nobody | A sharer with a backlog kept out 63% of its files. Its suspension gained 75% | Such a sharer is named, from a quarter on |
| its pool, at 92% | The buffer was full, and more slots gained nothing | A pool that is only nearly full is named after the other causes, and not if the buffer is the tighter limit |
| its pool, at 85% | No drive was reading for it | Both are named |
| all its tasks fail: `amend` | The scenario mended the release within the day, and more slots then gained 186% | The benchmark's fault: it never tried the remedy that was named. It now does, and that is the best |

**Cause.** `why` gave one cause, that of the moment. It now adds what the leader's own figures say of the next hours.

**Test.** `tests/core/views/test_why.py`, with the same sites and limits.

**Rejected.** Raising the share at which a pool counts as full trades useless remedies for misses. Playing the forecast once for each remedy costs a forecast for each pool and rival, and is [blind](r18-forecasts-are-early.md) on the same sites.

## What is left

On fresh sites, 5200 to 5207, 1 answer of 95 misses and 2 name nothing that helps. The old code was not run there. In the miss, a request had 40 tasks ready for 4 slots, and yet more slots gained nothing over the day, where a rival's suspension gained 177%.
That site's test is expected to fail.

With the steering, site 4105 also had one answer in 23 that named a full pool, though further workers there gained nothing. The cause was not traced, and the answer went with later changes to the schedule.
On site 4105, five tasks already waited on their workers, and one of those set the end. `why` now names no pool if the attempts that workers have will outlast the tasks that wait.
