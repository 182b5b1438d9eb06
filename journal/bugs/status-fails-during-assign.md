# `status` failed just after a queued campaign was assigned to nobody

Found by a model tester, on real processes, with the script `crowds/status-fails-during-assign.py`.

**How it showed.** "The server failed with KeyError", 47 times in 150 such assigns.

**Cause.** The turnstile reviewed the campaign only in the next step. Until then it was held for a group that it no longer had.

**Fix.** It is reviewed as the record is applied.

**Test.** `tests/core/recall/test_turnstile.py`, `test_status_may_come_between_an_assign_and_the_next_step`.

**What failed, and wrong guesses.** Nothing failed.

**Cost.** None.
