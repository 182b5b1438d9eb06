# `--fetch --overwrite` left a superseded output's empty folders

Found by a model tester, on real processes.

**How it showed.** A marker folder stayed, and a new file of the same name could never be fetched.

**Cause.** When empty folders came to be fetched, the search for superseded files was not told of them.

**Fix.** They count as superseded files, unless a valid output has or needs them. A file whose bytes stand loses a right to execute that only its predecessor had.

**Test.** `tests/cli/test_outputs_tree.py`, `test_a_fetch_takes_back_the_tree_of_a_superseded_output`.

**Cost, and what else was considered.** To fetch such a file anew would lose it if the nodes no longer had it.
