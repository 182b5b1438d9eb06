# Giving up one task of a parent deleted the outputs that a `with_raw` step had yet to read

Found by a model tester, on real processes.

**How it showed.** `abandon` of one held task said that it freed 0 B. The parent's other five intermediate outputs were deleted, since a second step had read them.
After `retry`, the step that grouped all six was held. `cancel` and `inventory retire` did the same.

**Cause.** The group's task was abandoned with its parent's, and `claimed_by` went by a task's state alone.

**Fix.** A task with the flag `FOLLOWS` keeps its claims on outputs. Every removal asks `claimed_by`, so that covers `drop` and `outputs --delete` too.
The step's owner ends those claims with `cancel`, which now acts on such a step though it has ended, or with `abandon` by name. Both count the outputs first.

**What was not enough.** `retire` abandoned the step's task itself, without the flag. It now sets it, and the follower leaves a task abandoned while it reads a retired file.
So the task also comes back by itself after `inventory add` and the parent's `retry`. Counting the outputs in the parent's question was the other option. It would have left "comes back by itself" untrue.

**Tests.** `tests/core/steps/test_raw_outputs.py`. The trials' rule "removed unread" now counts such tasks as readers.

**Cost.** The outputs of a group that never completes stay until the step's owner gives them up. Outputs that the bug has deleted come back with `redo STEP --missing-inputs`.
