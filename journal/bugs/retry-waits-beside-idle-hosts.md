# After two setbacks a task waited for a busy host, beside idle ones

Found by a model tester, on real processes.

**How it showed.** With three hosts, one of them busy, a third try did not start for over 30 s.

**Cause.** [Avoiding every host that had set it back](temporary-code-keeps-task-on-bad-host.md) held for the two setbacks that a restart causes, too.

**Fix.** Those two avoid only the last host. Beside three bad hosts, 24 tasks then took 36 s in place of 15.

**Test.** `test_the_free_setbacks_of_a_task_do_not_make_it_wait_for_a_busy_host`, in `tests/core/tasks/test_blame.py`.

**Cost, and what else was considered.** From the third setback on, a task can still wait until the next `rebalance`.
