# An urgent campaign that named its memory got no slot beside a lesser one that named nothing

A model tester found it on real processes. On three workers of one slot, none of ten tasks of priority 100 started in 60 s, while a campaign of priority 0 committed 180.

**Cause.** A task with needs goes only to a free slot. The lesser campaign kept an attempt waiting on each worker, which took the slot as it came free. The probes of a tripped breaker starved in the same way, so a cure went unnoticed.

**Fix.** A pool gives no waiting attempt to a campaign that is less urgent than one with needs, or with a probe due, which has a task ready and suits one of its busy workers.

**Test.** `tests/core/tasks/test_dispatch_ahead.py`. All three cases fail without the fix. The tester's script holds, with its trigger and without.

**Cost.** Meanwhile the lesser campaign's slots stand idle for a round trip between tasks, in the whole pool, even if only one worker suits the other. Attempts that are already waiting still run first.
