# `map` refused an enumeration whose members kept something that cannot be pickled

Found by a model tester, on real processes.

**How it showed.** The function never used it.

**Cause.** Members' attributes had just come to be sent.

**Fix.** Those that cannot be are left out, as all were before.

**Test.** `tests/client/test_mapped_task.py`, `test_members_keep_their_numbers_and_aliases_and_need_not_be_sent_whole`.
