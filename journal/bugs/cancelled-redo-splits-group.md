# Cancelling a half-done redo split a step's task for good

**Found** by a model tester, on real processes. Half a catalogue replaced the delivered one, and the other
half clashed with it. It came with the dissolving of tasks.

**Cause.** What a cancelled redo has left counted as given up, though the next redo takes it up.

**Fix.** Only an input that was abandoned dissolves a task. Otherwise the task is held as unreadable until its
inputs come, as in e457525.

**Test.** `tests/core/steps/test_former.py`, `test_what_a_cancelled_redo_has_left_is_waited_for`. It fails
without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** To end the step without them, abandon the redo's tasks, or the step's.
