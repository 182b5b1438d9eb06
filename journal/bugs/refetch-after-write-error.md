# A repeated fetch verified files in the kernel's cache that the disk had refused

A model tester found it on real processes. The first fetch rightly failed. The second found the files "already there", and deleted the outputs.

**Cause.** Linux marks pages clean when their write fails, and reports that once. **Fix.** A file that is found is read from the disk, with its cached pages dropped first, as delivery already did. It then differs, and nothing is deleted.
**Cost.** A repeat reads from the disk.

**Test.** `tests/client/test_fetching.py`, `test_a_file_that_is_there_already_is_read_from_the_disk`, which fails on e457525. The tester's script now holds, with its trigger and without.
