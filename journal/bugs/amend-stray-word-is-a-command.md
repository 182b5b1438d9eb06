# `amend --keep-logs true` made `true` the campaign's command

**Found** by a model tester, on real processes. With `allow_empty_output`, every task committed nothing and
`wait` exited 0.

**Cause.** That of [bug-amend-false-deletes-outputs.md](amend-false-deletes-outputs.md).

**Fix.** The same.

**Test.** `tests/cli/test_dashes.py`, `test_a_stray_word_is_refused_and_changes_nothing`. It fails on
e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** No more than there.
