# After a redo or a retry, one group had two tasks, each with a part of the sum

Found by a model tester, on real processes.

**How it showed.** Two of six tasks wrote no file for a step with `group_by = "all"`, or were abandoned. After their redo or retry the step had two totals, 4 and 2, and `wait` exited with 0.

**Cause.** The former began a new group for any output that no task read, and never asked whether the group had a task.

**Fix.** One place, `Former._finish`, gives a complete group its task. If the group has tasks already, it dissolves them, and their inputs are gathered again.
One that has committed is first superseded, with all that was made from it. If its inputs have been removed, the new task is held and `why` names `--missing-inputs`:
nothing is read from tape unasked.

**Wrong guesses, dropped on paper.** "Join whenever the parts seem to fit" would loop, since the catalog knows how many outputs a task reads, and not how many files.
It would also undo a cut for lack of room, whose inputs are gone by then. So each task now records whether it was cut, and a group with a cut task stays in parts.
Dissolving only in the redo would have missed `retry`, and a redo of just the two tasks, which reaches no task of the step.

**Tests.** `tests/core/steps/test_former_whole_groups.py`, and the trials' rule "group split".

**Cost.** A byte for each task, in `TasksFormed` and in checkpoints. A retry can now supersede a step's output.
Tasks from earlier formats have [an entry of their own](upgraded-group-is-split.md).
