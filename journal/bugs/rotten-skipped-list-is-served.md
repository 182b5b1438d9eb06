# A rotten list of skipped inputs was served unchecked

Found by a model tester.

**How it showed.** `outputs --remainder` named another file, with exit 0.

**Cause.** [The fix for rot](rotten-task-list-is-used.md) covered the readers of tables and of the ledger, and
missed the one bulk file that is sent as it is.

**Fix.** It is checked first. Every other caller of `path` was read again, and goes through a checked reader.

**Tests.** `tests/coordinator/test_tables_rot.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** None.
