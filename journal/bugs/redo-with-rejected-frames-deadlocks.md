# A redo whose outputs had no file for a step in places stopped for good, with the bad files delivered

**Found** by a model tester, on real processes. It came with the fix of [redo-overwrites-last-sound-copy](redo-overwrites-last-sound-copy.md).

**Cause.** An input with no file counted as through only once the step had all its tasks. Until then each heir was refused at its old path, and those filled the
room, which stopped the parent.

**Fix.** It counts as soon as the step has passed it over. The leader knows that already, and each new one finds it again.

**Test.** `tests/core/outputs/test_parcels.py`, `bad_files_go_while_the_parent_still_has_a_task_to_run`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** While a step that has not ended has such files left, its route looks at them every 10 s.

**On the way.** The first fix took the rule of `--remainder` as it was, and its tests all had parents that end.
