# An urgent task that needed all cores starved behind a lesser campaign with some long tasks

A model tester found it on real processes. One task in eight of the lesser campaign took 5 s, and the rest 0.1 s. The
urgent task did not start in 50 s. At e457525 it was done in 6 s.

**Cause.** [The fix for the barred worker](wide-task-bars-the-worker.md) fills the gap before a wide task with tasks
that should end in time. Some of those were long too, and each opened a new gap. That fix's test of starvation had even
run times, and so missed it.

**Fix.** An attempt that fills a gap remembers since when its worker has been kept. It opens a gap of its own only once
it has run for as long as the worker had been kept before it. If no task takes more than L, none that is given after L
opens one. So the last gap closes by 2 L, and the worker is free by 3 L.

**Rejected, by reasoning.** If such attempts never opened a gap, one that hung would bar the worker again. A threshold
taken from the latest run times would forget a rare long task, and starve the wide one as before.

**Tests.** `tests/core/tasks/test_dispatch_kept_workers.py`. Both cases of the tail of long tasks fail without the fix. The other
test checks that a task that hangs in a gap does not leave the worker idle.

**Rerun.** The tester's script holds: the wide task is done in 15 s, and in 2 s without the trigger. The scripts for the
barred worker, the waiting attempt beside a paused campaign and the paused step still hold.

**Cost.** The wide task can wait three times as long as at e457525. If a task hangs in a gap, the other cores can stand
idle for as long as the worker had been kept before it.
