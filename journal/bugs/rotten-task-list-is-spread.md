# A rotten task list was copied to all coordinators under a good checksum

Found by a model tester.

**How it showed.** An open campaign grew from the leader's rotten copy.

**Cause.** The cause, fix, tests and cost are those of [the rotten task list](rotten-task-list-is-used.md).

**Rerun.** The tester's script holds, with its trigger and without.
