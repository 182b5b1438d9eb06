# One `redo --replace-superseded` made every later redo remove a step's old files

**Found** by a model tester, on real processes. The second redo said that the files stay, and removed their
only copy.

**Cause.** A step is redone in place, and the flag was recorded as its destination's setting.

**Fix.** The outputs that the redo supersedes get the flag `REPLACEABLE`, and a delivery replaces only those.
The dry run names every step whose files will be replaced, by the flag or by its own setting.

**Test.** `tests/core/campaigns/test_reach.py`,
`test_replace_superseded_holds_only_for_the_steps_outputs_of_that_redo`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** The last free bit of a task's flags. A setting that an earlier release stored stays, as it cannot be
told from the owner's own: `amend STEP --no-replace-superseded` ends it.

**On the way.** Taking the setting back at the next redo is simpler, but wrong while both redos have outputs
to deliver: the test runs them together, in both orders.
