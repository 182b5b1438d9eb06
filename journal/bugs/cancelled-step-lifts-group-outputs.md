# A cancelled step lifted a group's `--outputs`

**Ended** by [counting every output](../group-outputs.md), which replaces the fix below. The rest of this entry tells of the time before.

Found by a model tester, on real processes, with the script `hunches/cancelled-step-lifts-group-outputs.py`.

**How it showed.** With `drop`, a dead destination and one cancelled step, a group kept 600 kB against a limit of 50 kB.

**Cause.** Outputs were left out of the limit if their campaign was intermediate, or had `drop` and any reader at all.

**Fix.** `claims.will_pass` also asks for a step that lets them go and has yet to end. A sample, another owner's onlooking step, or a cancelled one does not count.

**Test.** `tests/core/outputs/test_group_room.py`, `test_outputs_that_no_step_will_remove_count_towards_the_limit`.

**What failed, and wrong guesses.** This alone left 480 kB, made before the cancel. It took [intermediate-passes-group-outputs](intermediate-passes-group-outputs.md) too. Changing `passes_through` itself would also have ended the pacing of an intermediate campaign whose step is yet to be submitted.

**Cost.** An intermediate campaign with no step stops at its group's limit, until the step is submitted.

**What a step had gathered before its cancel** could exceed the limit. A sum whose inputs are larger than the limit can run only if they are free of it. Once it is cancelled, they could be brought under the limit only by deleting outputs that no step has read.
So one of three promises must give. The group [begins no further production](cancelled-sums-pile-up.md) until it has deleted them, or another step reads them. `test_what_a_cancelled_sum_had_gathered_is_within_the_limit` is expected to fail.

Three ways were built, and tried in virtual time on 40 outputs with a limit of five.

| waiting outputs count | left by a cancelled sum | by a step that was paused, then cancelled | a sound sum over all | a sound step with ten files a task |
| --- | --- | --- | --- | --- |
| until a step has committed or gathers, as now | 40 | 38 | one result, in 1,600 s | 2,450 s |
| always | 5 | 3 | stops for good | stops for good |
| always, and a group is cut short at the limit | 5 | 3 | five partial sums, which fill the limit after 15 inputs | likewise |
| whenever the step has a task to run | 40 | 3 | one result, in 1,600 s | 3,650 s |

The second and third cure the bug, and break productions that 0.4.0's manual lets run. The fourth cures half of it, and paces sound productions by a limit from which that manual frees them. None was kept.
To refuse the `cancel` would keep the same bytes on the nodes, and only leave them uncounted.
