# A replacing redo leaves its superseded files if another campaign has them in a copy of the folder

**Open.** The silence is fixed, and the files still stay. Found by a model tester, on real processes. It came with [the fix for links](redo-removes-file-behind-a-link.md).

**How it showed.** `cp -a one two`, and a second campaign delivered the same paths and bytes to `two`. A replacing redo in `one` left its old files. `wait` exited 0, with no alarm.

**Cause.** The copy has the folder's mark, and the leader takes it for a link or another mount.

**What was done.** When a lookup spares files, and a campaign is among the sharers by its mark alone, the alarm `redo_unfinished` names that campaign. `retry` ends it. It is not in the log, so a new leader or another destination ends it too.

**What was weighed, and not built.** The nodes could compare inodes, but two mounts of one share can differ in those, and a wrong guess removes the only copy of an output. Refusing the output would hold a redo beside a true link for good.

**Tests.** In `tests/storage/export/test_folder.py`, that of the alarm fails without it, and that of the removal is expected to fail.

[The folders' names](redo-removes-file-behind-a-link.md) do not settle it either. After `mv two one`, the other campaign's only files are in the redo's folder, and the catalog has just what it has after `cp -a one two`:
one mark, and two names. So nothing that the leader knows can allow the removal.

**Cost.** One share that is mounted under two names raises the alarm too. A link no longer does.

**The alarm's first words were dangerous.** They said to remove the files if the folder is a copy. A second model tester had a third campaign share those very files in the original, and drop its own.
The alarm does not know for whom a file was spared, so it now says to keep any that another campaign delivered there.
It also names every other campaign whose paths may meet those files, and `retry` says that it has ended the alarm, where it said that there was nothing to change. The alarm's test fails without that.

**Cured** since, by [writing each path once](../write-once.md). The code and the tests named above are gone.
