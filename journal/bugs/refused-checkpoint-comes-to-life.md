# A checkpoint that etcd had refused was taken for real at the next start, which then waited for ever

Found by a model tester.

**How it showed.** A deposed leader's checkpoint arrived late. The two disks that had its bulk files were replaced in
turn. After a restart all waited for one of those files, and the gate had deleted the entries before that checkpoint.

**Cause.** The refused frame stays in etcd's files, and `trace` stopped at any base on the chain. Nobody copies the
files of a base that etcd does not hold.

**Fix.** A refused checkpoint is true, and only its files may be gone. So `salvage` goes on past every base whose files
are not on this disk, the seed keeps all of that, and the gate and `backup --from-disk` take the newest base whose files
can be had.

**What was tried.** Naming the base in the head would have needed a second write, and would not have helped disks that
exist.

**Tests.** `tests/consensus/test_history_refused.py`.

**Rerun.** The tester's script holds, with its trigger and without. That was with this fix alone: the script
lengthens the log with long reasons, which another fix now refuses. [An adapted copy](../fixing-bugs.md#scripts-that-no-longer-reach-their-fault) holds.

**Cost.** A seed may be longer by the entries between two checkpoints.
