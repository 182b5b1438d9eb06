# The page and `failures` showed the log of a task that had committed, and not of those that were held

Found by a model tester, in Chromium on a real cluster.

**How it showed.** Two tasks were held for "corrupt header". A third failed once, later, with the same status, and then committed. Only its log was shown, with no word of its commit.

**Cause.** The catalog keeps one failure for each cause, the latest. `exit 1` is one cause, whatever was printed.

**Fix.** The leader looks up each held task's last failure in the ledger. A cause then counts and names its held tasks, and shows the latest log of those. Causes with held tasks come first,
so a `map` also raises with a held task's traceback. Any other example says if its task has committed.

Keeping a held example in the catalog was rejected. A task is often held long after its failure, when another succeeds, and a `retry` would leave the example stale. Old catalogs would lack it.

**Test.** `failures_show_the_held_tasks_and_not_one_that_has_committed`, in `tests/web/test_page_of_a_cluster.py`, for the page and the command.

**Cost.** Two more passes over the campaign's failures, off the leader's loop, and only if tasks are held. `FailureGroup` gains three fields.
