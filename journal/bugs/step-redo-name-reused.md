# A step's redo of another task under a used name was taken for a repeat

**Found** by a model tester, on real processes. It exited 0, and the bad output stayed valid.

**Cause.** Only the number of tasks was compared.

**Fix.** `StepRedone` keeps a digest of the named tasks, and the command. For a stored one with neither, each
named task must have been redone, which still passes one that another redo reached.

**Test.** `tests/cli/test_steering_redo_review.py`, `test_a_name_of_a_steps_redo_stands_for_its_tasks_and_its_command`.
It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** Two more stored fields.
