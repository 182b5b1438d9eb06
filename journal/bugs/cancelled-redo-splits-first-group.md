# Cancelling a redo split a step's group that had yet to form

**Found** by a model tester, on real processes. A catalogue of seven was delivered, and the eighth image clashed with it.

**Cause.** The fix of [cancelled-redo-splits-group](cancelled-redo-splits-group.md) taught only tasks that exist to wait for what a cancelled redo has left.

**Fix.** The last group of such a dataset waits too, by the same rule. The step is `held`, and `why` names the redo that takes those tasks up.

**Test.** `tests/core/steps/test_former_first_groups.py`, `a_group_waits_for_what_a_cancelled_redo_has_left`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** To end the step without them, redo them and abandon that redo's tasks. Keeping the group open was not enough: the step would have
stayed `running`, since its parent had ended.
