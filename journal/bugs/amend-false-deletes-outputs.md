# `amend --intermediate false` turned the setting on, and outputs were deleted

**Found** by a model tester, on real processes. The command exited 0 with no question, and every output that a
step had read was gone.

**Cause.** The new command was a plain variadic argument, so any word that no option took became part of it.
The parser drops `--`, so the verb could not tell.

**Fix.** `cli/dashes.py` counts the words after a literal `--`, and refuses a command that has more. `amend`,
`redo` and `notify add`, which had the same mistake, use it. `amend` now prints the new command.

**Test.** `tests/cli/test_dashes.py`, `test_a_stray_word_is_refused_and_changes_nothing`. It fails on
e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** A script that gave a command with no `--`, which no document showed, must add it.

**On the way.** Looking for `--` alone is not enough: `--keep-logs true -- echo new` would run `true echo
new`.
