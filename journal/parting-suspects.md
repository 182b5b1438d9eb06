# Tasks that lose workers are kept on separate ones

**Problem.** A batch system kills a whole pilot when one task overruns its memory. Model testers saw, first under a real Slurm, that its sound neighbours were held with it after five pilots, and that `failures` said there had been none.

**Cause.** Each death counted against every running task. Pauses of different lengths were to part them, but began only when the dead worker's grace was over, and by then duplicates had started together on the next pilot. A death wrote no failure.

**Rule.** A task that has lost two workers is a suspect, and a silent worker counts as lost. A suspect never starts on a worker that has another. Each death from the second on is recorded as a failure that uses no retry. The pauses are gone.

One worker in the simulated site, killed half-way through each run of task 1:

| tasks, slots | held without the rule | held with it | starts of the worst neighbour |
| --- | --- | --- | --- |
| 2, 2 | 2 | 1 | 3 |
| 4, 4 | 4 | 1 | 3 |
| 40, 8 | 5 | 1 | 3 |

Both testers' scripts now hold on real processes. The first version of the test killed the worker after one second, and held only the killer even without the rule.

**Considered, and not built.**
- Running a suspect on an otherwise empty worker would prove its guilt. But a worker must be drained for it, and a busy farm never has one.
- Releasing the tasks of a dead worker one at a time takes 64 run times for 64 slots, however large the farm.
- Suspecting at the first death would, after one power cut, run every task one to a worker. Recording first deaths would write 200,000 failures for it.

**Cost.** After two outages in a row that hit the same tasks, those run one to a worker. **Limit.** A killer passes unsuspected twice, so a sound task can still reach five deaths if it meets three different killers, or is unlucky with pilots that die by themselves. `retry` frees it.
