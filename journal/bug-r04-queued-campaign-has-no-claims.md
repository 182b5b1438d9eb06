# A queued campaign is accepted with no claims, and its staged inputs are deleted

**Open.**

A model tester found it on real processes. One campaign read the rows of a square of 8 by 8 files and another its
columns, in a buffer of 20.

**Cause.** By design: with both sets of claims, neither could finish.

**Tried.** Only thought through. No fix can both accept it and keep the cap. Refusing it would break what the manual
promises, that such a campaign runs in its turn, and would delete the same files.

**Test.** `tests/scheduler/test_open_bugs.py`, `test_the_staged_inputs_of_a_queued_campaign_stay`, is expected to
fail.
