# A fetch was not refused beforehand if one file lay where another needed a folder

A model tester found it on real processes. It wrote one, and failed on the other. Nothing was lost.

**Cause.** Only whole paths were compared. **Fix.** Each file's folders are, too. It cost nothing.

**Test.** `tests/client/test_fetching.py`, `test_a_file_where_another_needs_a_folder_is_refused_before_writing`, which fails on e457525. The tester's script now holds, with its trigger and without.
