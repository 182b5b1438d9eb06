# `wait` exited with 3 just before a new leader finished a redo of shared files

Found by a model tester, on real processes, in the fix of [shared-redo-is-left-half-done](shared-redo-is-left-half-done.md).

**How it showed.** After a failover the step was `held`, `why` advised `abandon`, and the step then finished unaided.

**Cause.** No view knew that the redo's sequel was owed.

**Fix.** Until it is given, the step is `queued`.

**Test.** tests/cli/test_steering_redo_review.py, `test_the_next_leader_remakes_those_inputs_if_the_caller_has_gone_too`.

**Cost.** None.
