# Moves of other files reset a bad file's tries

Found by a model tester, on real processes.

**How it showed.** A bad first copy was mounted 15 times, and the sound second never.

**Cause.** Any move, correction or `retry` cleared the counts and detours of all files.

**Fix.** `Media.forget` takes the files that are concerned, and opens only their cartridges.

**Test.** `test_moves_of_other_files_give_a_bad_one_no_further_tries` in tests/core/recall/test_media.py.
