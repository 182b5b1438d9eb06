# After a change of path, a superseded file stayed at the old one if the redo made it alike

**Found** by a model tester's random runs, on real processes. What stayed was a duplicate of a valid file.

**Cause.** A file that a standing output shared under one path template was spared under all of them.

**Fix.** It is spared for each template on its own.

**Test.** `tests/cli/test_steering_redo_leftovers.py`, `an_old_path_loses_a_file_that_the_redo_makes_alike_at_a_new_one`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.
