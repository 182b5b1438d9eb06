# `--fetch --overwrite` removed the only copy of a last version

A model tester found it, with a script of this name. The output had been saved with `--fetch --delete`, and a redo could not make it again.

**Cause.** Every superseded file was removed, before any successor was fetched.

**Fix.** The leader's list of unreplaced outputs is spared. The others go only after a fetch with no failure, unless one is in a new file's way.

**Test.** `tests/client/test_fetching.py`, `test_an_old_version_is_removed_only_once_its_successor_has_come`.
