# A lost write to a file that stayed on another disk committed a wrong result

**Found** by a model tester, on a thin disk whose pool was full: the output counted 7 million of 30 million lines.

**Cause.** The worker [checked](lost-temporary-writes.md) only its scratch, and the disks on which the command had removed a file.

**Fix.** The runner opens each writable local disk before the command. If the command has dirtied over 128 KiB more than its output, it checks them all. Since the descriptors are older than the command, it makes no difference who was told first.

**Cost.** Such a task waits for a flush of every local disk, with what other programs have written there. That was not measured.

**Limit.** A smaller file that stays is not seen. Nor is a disk that was mounted after the runner's first attempt, if the runner makes no mounts of its own.

**Test.** `test_nor_does_one_that_stays_on_another_disk` in `tests/worker/test_writeback.py`.
