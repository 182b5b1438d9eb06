# A command that read zeros back from its temporary file committed a wrong result

**Open.** Only for files on another file system than the scratch, and those outside the working folder that are small, or smaller than a sparse or linked output. The rest is fixed.

**Found** while fixing [the same for outputs](unflushed-output-commits-zeros.md), and then shown on real processes. A thin pool filled up while a command wrote 30 MB to
a temporary file, and then got room again. The command counted 8,196,096 of its 15,000,000 lines, removed the file, and that count committed.

**Cause.** Only outputs and inputs were asked for their write errors. A file that is gone cannot be asked.

**Fix.** `syncfs` reports any write that a file system has lost since the descriptor was opened. The worker opens one before the command, and asks after it if the command
dirtied more than its output and 128 KiB, or [made anything in its working folder](many-outputs-hide-lost-writes.md). An error is the worker's own trouble.

**Test.** `tests/worker/test_lost_writes.py`, which failed before the fix. The three cases that remain are expected to fail.

**Rerun.** The first attempt fails with "No space left on device", and the second commits the right count. With a large pool nothing fails.

**Cost.** Such a task waits until the whole file system is flushed: [see the figures](../cost-of-the-workers-guards.md). A lost write of a neighbour's fails it too.

**On the way.** Asking after every task would close the gap, but each tiny task would then wait for all that its neighbours have written, and the kernel has no call that only asks. The count
of dirtied pages includes the file system's own tables, hence the margin. A pool that stays full was caught already, by the output's flush. Kernels before 5.8 report nothing, and overlayfs was not tried.
