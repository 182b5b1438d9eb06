# An ended campaign carried its priority past a group's highest

Found by a model tester, on real processes, with the script `rights/ended-campaign-passes-max-priority.py`.

**How it showed.** An operator's finished campaign of priority 1000 was assigned to a student, whose `redo` then ran at 1000.

**Cause.** `assign` skipped ended campaigns, and a redo copied its parent's priority.

**Fix.** `assign` lowers the priority of what has ended, and says so. That also covers a `retry`, and a step's redo in place. A redo gets its group's highest at most.

**Test.** `tests/coordinator/test_access.py`, `test_an_ended_campaign_is_assigned_with_its_new_groups_highest_priority` and `test_a_redo_gets_its_groups_highest_priority_at_most`.

**What failed, and wrong guesses.** Refusing the `assign`, as for an unfinished campaign, would leave no way out: a cancelled campaign cannot be amended.

**Cost.** None.
