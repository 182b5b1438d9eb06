# A restore repeats an alarm under a new id

**Half open.** Found by a model tester, on real processes.

**How it showed.** An alarm rose after a backup, and still stood at the restore. The hook got it again, with another `id` and without `maybe_repeat`.

**Cause.** Only the notices in the backup's queues were marked. The restored catalog has no trace of later ones.

**Fixed.** Every notice of the first hour after a restore has `maybe_repeat`. The test is `an_alarm_that_is_found_after_a_restore_says_that_it_may_be_a_repeat`, in `tests/core/people/test_notices.py`.

**Why the id stays new.** An id could be made from the hook, the alarm and how often that has risen, and the tester's script would then hold. But take two histories after one backup. In the first, the alarm rose and stands.
In the second it rose, was cleared, and rises again after the restore. The restored leader sees the same in both, and so must give the same id. A receiver that drops repeats by their id would then lose the second history's alarm,
with "Cleared" as its last word. A lost alarm is worse than a repeated one. Only a record of each notice outside the catalog could tell the two apart, and the disaster may have taken that too. It was not built.
