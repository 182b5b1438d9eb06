# A restore repeats an alarm under a new id

**Half open.** Found by a model tester, on real processes.

**How it showed.** An alarm rose after a backup, and still stood at the restore. The hook got it again, with another `id` and without `maybe_repeat`.

**Cause.** Only the notices in the backup's queues were marked. The restored catalog has no trace of later ones.

**Fixed.** Every notice of the first hour after a restore has `maybe_repeat`. The test is `an_alarm_that_is_found_after_a_restore_says_that_it_may_be_a_repeat`, in `tests/core/people/test_notices.py`.

## Why the id stays new

**Tried.** The id was made from the hook, the alarm, and the id of its last clearing. The tester's script then holds, with and without `--control`. But a real alarm is lost:
`an_alarm_that_was_cleared_after_the_backup_and_rises_again_passes_for_no_repeat` fails. It was taken out.

**No id from the catalog can be right.** Take two histories after one backup. In the first, the alarm rose and stands. In the second it rose, was cleared, and rises again after the restore.
The restored leader sees the same in both, and so gives the same id. If that is the old one, a receiver that drops repeats loses the second history's alarm, with "Cleared" as its last word. A lost alarm is worse than a repeated one.

**Nor can a record elsewhere make it always right.** Only the storage nodes outlive a restore. A notice cannot wait for them to record it, since their loss is among the things that it must tell of.
The witnesses' marks could say whether *any* alarm was cleared since the backup, as they do for redos. That would satisfy the script, and hardly any real site, where some alarm clears every day. It was not built.
