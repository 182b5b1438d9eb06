# One flipped bit on the leader's disk became part of every coordinator's catalog

Found by a model tester.

**How it showed.** After the campaign had grown and all had restarted, two tasks read one file.

**Cause.** The cause, fix, tests and cost are those of [the rotten task list](rotten-task-list-is-used.md).

**Rerun.** The tester's script holds, with its trigger and without.
