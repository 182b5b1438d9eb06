# A campaign whose tasks shared one empty file made `status` answer 500 to everybody

**Found** by a model tester, on real processes. It lasted until one of its tasks had succeeded.

**Cause.** The share of its input bytes that is distinct was 0, and the search for hung tasks divides by it.

**Fix.** With no bytes, the share is 1.

**Test.** `tests/core/campaigns/test_redo_stored.py`, `test_status_answers_while_tasks_share_one_empty_file`. It
fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.
