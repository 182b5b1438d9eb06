# A campaign whose staged files are all bad is probed for ever

**Open.**

A model tester found it on real processes. With 30 bad files in a row and a buffer of 20, none of its 70 sound tasks
ran. An alarm says that all its tasks fail.

**Cause.** Probes are taken only from staged tasks, and a failure counts only after a success.

**Tried.** Only thought through. Deferring the tasks that fail as probes would, in a real outage, defer and unstage
sound ones. A probe read from elsewhere on tape needs room past the budget, which nothing gives back if it fails too.

**Test.** `tests/scheduler/test_open_bugs.py`, `test_sound_tasks_run_though_bad_files_fill_the_buffer`, is expected to
fail.
