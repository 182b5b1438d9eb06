# A damaged block of the ledger ended the leader at a delivery

Found by a model tester.

**How it showed.** It died of Polars' `ComputeError`.

**Cause.** The cause, fix, tests and cost are those of [the rotten task list](rotten-task-list-is-used.md).

**Rerun.** The tester's script holds, with its trigger and without.
