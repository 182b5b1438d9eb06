# A refused file outlives an outage if its pin leaves no room for a test

**Open.** A model tester found on real processes that [an earlier fix](refused-file-outlives-the-outage.md) is incomplete. `staged_bytes` was 350 kB, the refused file had 100 kB, and the served ones 300 kB.
The task was not held 400 polls after an outage, twice, and the alarm said that the site fails every file. With ample room it was held. Other campaigns went on, and nothing is lost.

**Cause.** `_try_copying` keeps the pin while a file of the same size would fit beside it. `_retest` has only larger files, and never gets room.

**Weighed.** The file could give up its pin when a test waits for room, which is one line. But it is then accused, and where tests are unsure, an outage of over 240 polls would hold a sound file that today keeps its pin and comes.
To give up the pin with no charge would stage the file again for each test, and nobody has traced what that does to the count of failures. A test above `staged_bytes` would break that limit. None was built.

**Test.** `test_a_refused_file_leaves_room_to_learn_that_an_outage_is_over` in `tests/tape/test_never_blamed.py` is expected to fail with one byte too little room.

**Since fixed.** A file is [never convicted](../failing-files.md) now.
