# A `redo --revision` that lost its leader and its caller took effect by half

**Found** by a model tester, on real processes. The revision was withdrawn, its outputs stayed valid, and the
campaign was `done`. It had been a known issue.

**Cause.** Only the caller knew the redo's name and command between its two steps.

**Fix.** The withdrawal's record has the redo, and each leader finishes any that it finds. Until then the
campaign is not `done`.

**Test.** `tests/coordinator/test_second_steps.py`,
`test_the_next_leader_finishes_a_redo_that_has_withdrawn_its_revision`. It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** One more stored field. `--fetch` still gives the old outputs for the seconds between the two steps.

**On the way.** One batch for both steps would need the revision's commits to be held back while the task list
is written. A withdrawal that an earlier release stored has no redo in it, and keeps its alarm. The refusal of
cancelled steps at first made a redo impossible to finish if its step was cancelled half-way; that case is let
through.
