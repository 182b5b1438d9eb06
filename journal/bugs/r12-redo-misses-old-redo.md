# `redo --revision` left out the outputs of a redo that 0.1.0 had stored

**Found** by a model tester, on real processes. Two outputs of the bad command stayed valid, and `wait` exited
0. It had been a known issue.

**Cause.** Such a redo counts its own revisions from 1, so it was left out of the family's numbering
altogether.

**Fix.** `core/campaigns/revisions.py` matches its revision by the command's words.

**Test.** `tests/core/campaigns/test_redo_stored.py`,
`test_a_revision_is_also_redone_in_redos_that_count_their_own`. It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** If that redo ran the same words for a program that had been mended in place, its outputs are made
once more.

**On the way.** Matching by number alone would take a fix, which is that redo's revision 1 too.
