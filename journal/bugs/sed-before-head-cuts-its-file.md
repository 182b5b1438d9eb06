# `sed 'w FILE' | head` committed a cut file

**Found** by a model tester: 4 of 4 outputs were cut.

**Cause.** `sed` and `find` counted as plain filters, whose broken pipe is excused. Both can write files.

**Fix.** They are plain filters no more, and need the entry `sed:PIPE` or `find:PIPE`. Reading their words was rejected: a `w` in a file's name looks like the command, and `-f` hides the script.
None of the 23 everyday scripts needs a line for this.

**Test.** `test_a_stage_that_head_ends_before_its_first_file_fails` in `tests/worker/test_bash_rules.py`.
