# A list that we wrote lost the names that begin with `#` when it was read back

A model tester found it on real processes. A campaign from it had a task too few.

**Cause.** They were written bare, and so read as comments; spaces at either end went likewise. **Fix.** Such a name is written in quotes, which lists have always been read with. No refusal was needed.

**Test.** `tests/inputs/test_tables.py`, `test_a_list_of_files_is_read_back_as_it_was_written`, which fails on e457525. The tester's script now holds, with its trigger and without.
