# `--fetch --delete` deleted superseded outputs that had no successor, without fetching them

**Found** by a model tester, from reading the code. They may be the last trace of a lost file, and `why` advises that command.

**Cause.** The fetch takes valid outputs, and the delete took superseded ones too.

**Fix.** After a fetch, the delete keeps those, counts them, and names the commands that save or remove them.

**Test.** `tests/cli/test_steering_redo_unreplaced.py`, `the_last_output_of_a_lost_file_can_be_fetched`, on real processes. It fails without the fix.

**Cost.** During a redo that command frees less. A `--delete` with no fetch still takes all, as its question says.
