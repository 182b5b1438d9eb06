# The answer of `amend` named two revisions

Found by a model tester, on real processes.

**How it showed.** `amend X --env B=1 --priority 3` answered "it runs revision 2; X has priority 3 and runs revision 1 of its command". The campaign ran revision 2.

**Cause.** Both parts of the answer are worded before any record is applied, and the priority's part named the revision that it found.

**Fix.** That part names none if the settings make a new one.

**Test.** `test_an_amendment_of_the_priority_and_the_environment_names_one_revision` in tests/core/campaigns/test_settings_revisions.py.
