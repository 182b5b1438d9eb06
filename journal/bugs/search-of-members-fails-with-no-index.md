# A search for all members failed with no index

A model tester found it at 81d249f5. The answer was 500.

**Cause.** With no pattern, nothing raised before the missing columns were read.

**Fix.** No pattern means `*`. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_downloads.py`, `test_a_search_for_all_members_says_that_there_is_no_index`.
