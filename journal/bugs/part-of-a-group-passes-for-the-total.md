# The sum of a part of a group was delivered as the total

**Found** by model testers, on real processes, in two ways:

- A mended release renamed its file. After a redo of one task, the dataset's sum lacked that task (205, not 306), and `wait` exited with 0.
- After `cancel` of a round, a reduction delivered 4 of 12.

**Cause.** A group was closed once its parent had ended, for whatever reason. Nothing compared what a step found with what it had read before.

**Fix.** `StepTaskBuilder._lacking` asks, when a whole group closes, whether it lacks inputs that nobody gave up. Such a group gets a deferred task,
as one already did if only a part of it could be made again. There are two causes, both from the catalog, and both looked for along the whole chain:

- `succession.cut_short`: an earlier campaign was cancelled with work left. This defers every group that is still open, since a cancelled step cannot say which groups it would have added to.
- `succession.dropped_out`: a dissolved task had the output, and no task has it now. The remainder names it, and the step ends incomplete.

**Options.**

| option | outcome |
| --- | --- |
| Hold the task that would lose an input, in place of dissolving it | Not built. `abandon` would then be the only way on, and that gives up the task's other inputs too |
| Only exit with 7 | The script would hold, and the wrong sum would still be at the destination |
| Defer also after `abandon` | Not done. That command is the owner's word to go on without those tasks, and the manual says so. The sum is delivered, and `wait` exits with 7 |

**Limits.** An output that lacks the file in its first run is still left out by design, as is one that a redo empties if the step has no required pattern.

**Cost.** A grouping step that is submitted over a cancelled campaign needs one `retry`. A byte for each of the parent's tasks, once a task has been dissolved.

**Tests.** `tests/core/steps/test_partial_groups.py`.
