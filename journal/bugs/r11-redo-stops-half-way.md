# A `redo --revision` that lost its leader and its caller took effect by half

**Found** by a model tester, on real processes. The revision was withdrawn, its outputs stayed valid, and the
campaign was `done`. It had been a known issue.

**Cause.** Only the caller knew the redo's name and command between its two steps.

**Fix.** The withdrawal's record has the redo, and each leader finishes any that it finds. Until then the
campaign is not `done`, and the books, the manifest and `--fetch` count that revision's outputs, and all that
steps have made from them, as superseded.

**Test.** `tests/coordinator/test_changes.py`,
`test_the_next_leader_finishes_a_redo_that_has_withdrawn_its_revision`. It fails on e457525.
`tests/coordinator/test_superseding.py` has the books, and fails without that part.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** One more stored field. Between the two steps, each status makes a pass over the campaign's tasks.

**On the way.** One batch for both steps would need the revision's commits to be held back while the task list
is written. A withdrawal that an earlier release stored has no redo in it, and keeps its alarm. The refusal of
cancelled steps at first made a redo impossible to finish if its step was cancelled half-way; that case is let
through. The first fix left `--fetch` giving the old outputs between the two steps. They are now worked out from the
withdrawal when they are asked for, so nothing more is stored. A destination may still get one in those seconds, as it
might have a moment before.
