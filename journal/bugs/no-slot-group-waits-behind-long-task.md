# A group with no slot had its task parked behind another group's long one

Found by a model tester, on real processes.

**How it showed.** 128 slots went to a production in 30 s, and none to a group with half of the site and one ready task.

**Cause.** The task was sent to wait on a busy worker, behind a task that had just begun. It then counted as a slot held, and was taken back only if a slot stood idle.

**Fix.** The tasks of an owner who has no attempt in a pool go only to free slots, as tasks with needs do, and less urgent tasks are not sent ahead meanwhile. If all of an owner's attempts are left waiting, the next round takes them back.

**Test.** `test_a_group_with_no_slot_does_not_wait_behind_one_long_task`, in `tests/core/tasks/test_dispatch_ahead.py`. One case of each half failed without the fix.

**Cost, and what else was considered.** Workers fetch less ahead while such an owner waits.

**The rest of the promise.** At first, attempts that already waited on workers kept their places, and the manual said so. On three workers of one slot, such a group then waited for two runs and not one.
Now each round takes those attempts back while a group has no slot (`a_group_with_no_slot_goes_before_the_attempts_that_already_wait_on_workers`). The inputs that they had fetched are wasted, so it takes at most 64 a round:
all would be an eighth of a large pool, where a slot is free within seconds anyway.
