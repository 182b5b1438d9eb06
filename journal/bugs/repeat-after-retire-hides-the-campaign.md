# After `inventory retire`, a repeat did not say that the campaign exists

Found by a model tester, on real processes.

**How it showed.** An unchanged list was refused with "not in the inventory", as if it had never been submitted.

**Cause.** Unknown inputs end a submission before its name is looked at.

**Fix.** That refusal adds that the campaign exists, and stays as it is. It is still a refusal: the list no longer comes to the same tasks, so nothing shows that it is unchanged.

**Test.** `test_a_repeat_that_is_refused_for_a_retired_file_says_that_the_campaign_exists` in tests/coordinator/test_resubmission.py.
