# A step whose shared file was refused was accepted all the same

**Found** by a model tester, on real processes. `submit` exited 2, yet the step had its name, claimed its
parent's outputs, and could never run.

**Cause.** The step and its supplier were two requests.

**Fix.** `Intake.declare_supplied` checks both, counts both against the limit of campaigns, and declares them
in one batch. A stored step that lacks its supplier gets it when its file is submitted again, and no other
campaign can take that name.

**Test.** `tests/core/steps/test_shared_files.py`, `test_a_step_whose_shared_file_is_refused_leaves_no_trace`. It fails
on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.
