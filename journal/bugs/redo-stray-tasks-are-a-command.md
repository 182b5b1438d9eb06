# `redo --task 1 2 3` redid task 1 with the command `2 3`

**Found** by a model tester, on real processes. The bad outputs of the other two stayed valid.

**Cause.** That of [bug-amend-false-deletes-outputs.md](amend-false-deletes-outputs.md).

**Fix.** The same.

**Test.** `tests/cli/test_dashes.py`, `test_a_stray_word_is_refused_and_changes_nothing`. It fails on
e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** No more than there.
