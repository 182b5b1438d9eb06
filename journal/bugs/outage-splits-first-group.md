# A storage node's outage closed a step's half-gathered group

**Found** by a model tester, on real processes. With 100 GB free and one of two nodes down for some seconds, a
catalogue of 4 images was delivered in place of one of 8. The other 4 formed a task with the same path, which
was held. e457525 has it too.

**Cause.** Only nodes that are up count as room, so `Turnover.pace` saw none and closed the groups as they were.

**Fix.** No group is closed for room while a node is away, or fewer than two take outputs.

**Test.** `tests/core/steps/test_former_outages.py`. Without the fix it gets tasks of 2 and 10 files, not
one of 12.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** A production whose groups really lack room waits until an absent node is back or written off.

**On the way.** The fix of [outage-dissolves-redone-task](outage-dissolves-redone-task.md) left this case,
on the wrong guess that a first run's short groups do no harm.
