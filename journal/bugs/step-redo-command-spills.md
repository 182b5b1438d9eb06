# A command for the redo of one task of a step ran on all its later tasks

**Found** by a model tester, on real processes. Neither the dry run nor the answer said so.

**Cause.** A step is redone in place, by amending it.

**Fix.** It is refused while the step has other tasks to run, unless the redo is of the present revision or
for missing inputs. Where it is accepted, the dry run and the answer say that the command is now the step's.

**Test.** `tests/cli/test_steering_redo_review.py`, `test_a_command_for_one_task_of_a_step_does_not_reach_its_others`.
It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** Whoever means it for all tasks amends the step first.
