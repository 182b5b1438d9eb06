# While the tape service was down, one `retry` stopped all of a parent's commits

Found by a model tester, on real processes, before any release had it.

**How it showed.** The `retry` took 60 s, and nine finished tasks did not commit until tape was back.

**Cause.** The parent [waited for its step](../steps-behind.md), whose booking was neither granted nor refused without tape. The wrong guess was that a parent can do little without tape anyway.

**Fix.** Such a step counts as turned away, as it does when a library is out. A new leader first waits 10 s for the service.

**Test.** `test_a_parent_commits_though_its_step_cannot_be_booked_while_tape_is_away`, in `tests/core/steps/test_raw_behind.py`.

**Cost.** Files that the parent frees meanwhile are read again, and the answer says that the step is queued.

**The same with a plan.** A step that needs a plan still stopped its parent under a leader that had never heard from the tape service. The same 10 s now hold there.
The test is `test_a_parent_commits_under_a_new_leader_that_has_no_tape_service_to_plan_with`.
