# `--fetch --overwrite` under a redo's name removed a file that a later redo had made again

A model tester found it on real processes. It was the only copy.

**Cause.** What is valid was taken from that redo's manifest alone. **Fix.** It is taken from the root's. **Cost.** One more manifest for a fetch under a redo's name.

**Test.** `tests/client/test_fetching.py`, `test_a_redos_fetch_keeps_a_file_that_a_later_redo_made_again`, which fails on e457525. The tester's script now holds, with its trigger and without.
