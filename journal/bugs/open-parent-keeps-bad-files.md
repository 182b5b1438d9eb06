# With an open parent, a dissolved task's bad file stayed beside its heir's

**Found** by a model tester, on real processes. It came with the fix of [redo-overwrites-last-sound-copy](redo-overwrites-last-sound-copy.md).
Its cause, fix, test and cost are those of [redo-with-rejected-frames-deadlocks](redo-with-rejected-frames-deadlocks.md).

**Rerun.** The script holds, with its trigger and in its control.
