# A step's redo made a removed input again with the bad command that a fix had replaced

**Found** by a model tester, on real processes. The bad content was valid again, and `wait` exited 0.

**Cause.** The linked campaign always took the root's command and environment.

**Fix.** An output that is merely made again gets the newer of the root's command and its maker's. If the
selected outputs need two, the redo is refused. The dry run prints the command.

**Test.** `tests/cli/test_steering_redo_review.py`,
`test_an_input_is_not_made_again_by_the_command_that_a_fix_replaced`. It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** After fixes of single tasks, a wide redo must be split, or the campaign amended to one command.

**On the way.** Always using the revision that made the output was the first idea, but an `amend` of the
parent is meant to hold for later redos, and a test says so. A command that is given to the parent's own redo
still runs on the neighbours that it makes again; its dry run counts them.
