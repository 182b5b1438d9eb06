# A command that read zeros back from its temporary file committed a wrong result

**Fixed**, for every temporary file that is in the working folder or that a traced command removes. The rest is [an assumption](../../docs/concepts/promises.md#what-they-assume).

**Found** while fixing [the same for outputs](unflushed-output-commits-zeros.md), and then shown on real processes. A thin pool filled up while a command wrote 30 MB to
a temporary file, and then got room again. The command counted 8,196,096 of its 15,000,000 lines, removed the file, and that count committed.

**Cause.** Only outputs and inputs were asked for their write errors. A file that is gone cannot be asked.

**Fix.** `syncfs` reports any write that a file system has lost since the descriptor was opened. The worker opens one before the command, and asks after it if the command
dirtied more than its output and 128 KiB, or [made anything in its working folder](many-outputs-hide-lost-writes.md). An error is the worker's own trouble.

**Test.** `tests/worker/test_writeback.py`, which failed before each of the two fixes.

**Rerun.** The first attempt fails with "No space left on device", and the second commits the right count. With a large pool nothing fails.

**Cost.** Such a task waits until the whole file system is flushed: [see the figures](../cost-of-the-workers-guards.md). A lost write of a neighbour's fails it too.

**On the way.** Asking after every task would close the gap, but each tiny task would then wait for all that its neighbours have written, and the kernel has no call that only asks. The count
of dirtied pages includes the file system's own tables, hence the margin. A pool that stays full was caught already, by the output's flush. Kernels before 5.8 report nothing, and overlayfs was not tried.

**The second fix.** That left files on other file systems, and small ones beside the output. The tracer now stops at each `unlink`, and notes the folder. The worker then asks each file system so named.
With a temporary file on a full thin disk that was not the scratch, 0.3.0 committed an output with 13,583,232 zeros in 30,000,000 bytes. Now nothing commits, and with a large pool the task does.

Three other ways were weighed and not built. Asking the file itself at its `unlink` needs no flush, but makes the tracer wait for a file system whose FUSE server may be its own stopped tracee, as under Apptainer.
Stopping at each creation would also find files that are left behind, but costs every task a stop, and a flush for each output that is renamed into place. Counting blocks that were read back misses holes, which read as zeros with no I/O.

**What is left.** A file outside the working folder that is left there, overwritten or never named, unless it is large and on the scratch; any such file of an untraced command; and a loss on another file system
that some other program was told of first, since the worker can open that one only afterwards. The first could be found at the cost above. The last cannot.
