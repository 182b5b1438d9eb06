# `--fetch` by a redo's name passed the files that the redo had superseded

**Found** by a model tester, on real processes. They stayed in the folder beside the fixes, "all verified".

**Cause.** It asked for the redo's own superseded outputs, which are only those that a later one took over.

**Fix.** It asks for those of the whole family.

**Test.** `tests/cli/test_steering_redo_leftovers.py`, `a_fetch_by_a_redos_name_finds_the_files_that_it_superseded`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** A larger manifest for such a fetch.
