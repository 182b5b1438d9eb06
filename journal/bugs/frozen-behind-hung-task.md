# A queued campaign that waited for one hung task stopped all reads

A model tester found it on real processes. An unrelated campaign of 20 kB read nothing, with no alarm.

**Cause.** Reads stopped for everybody until the buffer had drained, and it counted as draining while any task ran.

**Fix.** Campaigns with one input a task, which share no file with one that has several, go on through any such stop:
no proof counts their files. The drain is over once nothing else moves, and a campaign with no result for four times
its longest run does not count as moving.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_a_queued_campaign_that_waits_for_a_hung_task_stops_no_other`. It
fails without the fix. The tester's script now holds, with its trigger and without.

**Cost.** A stopped campaign's open visits end, and are mounted again. The other campaigns still wait out a task that
is long and not overdue, or 6 h if no run time is known.
