# A task that was deferred after its campaign's later sweep never got one

A model tester found it on real processes. In an open campaign, a task that had run once was said to have failed
again.

**Cause.** One flag stood for the whole campaign.

**Fix.** A task's first deferral clears it.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_a_task_that_is_deferred_after_a_later_sweep_gets_one_too`. It fails
without the fix. The tester's script now holds, with its trigger and without.

**Cost.** The campaign's other deferred tasks ride along in that sweep.
