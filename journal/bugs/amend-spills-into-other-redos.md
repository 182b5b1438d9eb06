# `amend` of one redo also changed every later redo of the same campaign

**Found** by a model tester, on real processes. Those ran with its environment and delivered to its
destination, with no word.

**Cause.** Later members of the family were taken for its own redos.

**Fix.** Settings and destinations follow the chain of parents (`Campaign.with_its_redos`). An amendment of
the root still reaches all.

**Test.** `tests/core/campaigns/test_reach.py`,
`test_an_amendment_of_a_redo_holds_for_its_own_redos_and_no_other`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.
