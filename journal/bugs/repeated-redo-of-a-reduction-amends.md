# A repeated redo of a reduction undid a later `amend`

**Found** by a model tester, on real processes. The repeat answered `changed: false`, and gave every round the replaced command. A used name with another command was accepted too. The dry run named the old command.

**Cause.** [A command was checked as sent, and then became others](../commands-as-a-whole.md). The command was taken off the redo, and the amendment came before the test for a repeat.

**Fix.** The test for a repeat and the dry run see the command. If any part is a repeat, the amendment is dropped.

**Tests.** In `tests/coordinator/test_expansions.py`: `test_a_repeated_redo_of_a_reduction_undoes_no_amendment`.
