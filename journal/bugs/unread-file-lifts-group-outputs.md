# Outputs that stayed for an unread file lifted a group's `--outputs`

**Ended** by [counting every output](../group-outputs.md), which replaces the fix below. The rest of this entry tells of the time before.

Found by a model, on real processes. It breaks G6. 0.4.0 has it too.

**How it showed.** Each intermediate output had a log that the step's pattern did not match, so none was removed. A group with a limit of 50 kB kept 407 kB, with both campaigns done. It was the same behind a suspended sum, and a dead destination.

**Cause.** Any step that had committed, or was gathering, freed its parent of the limit. Nothing asked whether the outputs did go, or whether the step could run.

**Fix.** The parent stops once its outputs that stay for such a file fill the group's limit. Those that have yet to be read are taken to stay as often as the others did. `why` names the file and `--discard-unread`.
A suspended step no longer frees its parent. The script holds, also with `--control` and `--suspended`.

**Tests.** `tests/core/outputs/test_group_room.py`: `outputs_that_stay_for_an_unread_file_count_towards_the_limit`, and the next three.

**Cost.** If the first outputs that a step reads all stay and later ones would not, the parent waits at the limit until one has gone.

**The fix made a bug,** which another model found. Four of the first ten outputs stayed, and no later one. The estimate stopped the parent at 13 of 40, and its step waited for its next ten for good. We had taken that for a rare cost.
Beside a step that gathers, or has `with_raw`, only outputs that have stayed now count. Any other step reads what there is, and so soon corrects the estimate.

**Not chosen.** Counting only those that have stayed lets a parent run far ahead of a slow step. Ending the exemption at the first such output would pace a whole production for one stray file.

## What is left

- Outputs that were made before the step showed that they stay. In virtual time, with 40 outputs and a limit of five, a step with one file a task leaves 5. A sum over all leaves 40.
  After the owner had deleted those five, the parent made 34 more ahead of a slow step, since the deleted ones pass for having gone.
  As with [a cancelled sum](cancelled-step-lifts-group-outputs.md), they can be brought under the limit only by deleting them.
- Read outputs that a dead destination has yet to get. Counting every undelivered output would hold to the limit a sound production that waits days for `on_tape`, which the manual frees of it. To count them only during an outage would
  discard sound results whenever a destination hiccups, and come too late for those already made. Neither was built. The pacing by the output area still holds.

Each has an expected failure in that file.
