# A redo's `--fetch --overwrite` removed other tasks' old files

A model tester of the fixes found it, with a script of this name. It did not fetch their successors. `overwrite-stuck-on-file-turned-empty-folder` came from [the fix beside it](overwrite-removes-saved-last-version.md): a file in the way of a new empty folder stayed for good.

**Cause.** The root's whole list of superseded outputs was used, and only new files counted as needing room.

**Fix.** A file goes only if its successor is among the fetched. Empty folders make way too.

**Test.** `tests/client/test_fetching.py`, `test_a_redos_fetch_replaces_only_its_own_tasks_files`.
