# A later sweep waited for a campaign that could read nothing

A model tester found it on real processes. An older campaign waited for a held cartridge, and deferred tasks of
another never ran.

**Cause.** The sweep waited for every older campaign with open tasks that had workers.

**Fix.** It waits only for those with files left on cartridges that may be mounted, and whose tasks do not hang.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_a_later_sweep_does_not_wait_for_a_campaign_that_can_read_nothing`. It
fails without the fix. The tester's script now holds, with its trigger and without.

**Cost.** It begins when the others' last files are ordered, and no longer when their last tasks end.
