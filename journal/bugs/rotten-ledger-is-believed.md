# A rotten segment of the ledger made the manifest name files that were never made

Found by a model tester.

**How it showed.** Exit 0, with other names and no log line.

**Cause.** The cause, fix, tests and cost are those of [the rotten task list](rotten-task-list-is-used.md).

**Rerun.** The tester's script holds, with its trigger and without.
