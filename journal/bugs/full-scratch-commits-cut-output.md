# A program that ignored a full disk committed its cut output

**Found** by a model tester. Four of four outputs of a Perl program had under half of their bytes, and their inputs were deleted.

**Cause.** The worker asked only for writes that the disk had lost afterwards, and not whether it had refused any.

**Fix.** `worker/fullness.py`. Whoever finds the scratch full touches a mark, and no attempt that was running then commits. After ten starts that uses a retry, since a task may fill any disk.

**Test.** `tests/worker/test_fullness.py`.

**Wrong guess.** That one `statvfs` at the end will do. The task may have removed a temporary file by then, or the neighbour that filled the disk may be gone.

**Cost.** A `statvfs` at each process's end and each removal. Sound neighbours of a task that fills the disk run again. A stranger who fills and frees the disk between two looks is not seen.

**Quotas.** `statvfs` does not show a user's, and `quotactl` does not reach NFS. So each look also writes a file of 8 KiB, and takes `EDQUOT` for full. Our kernel has no quota format, so the test fakes that error, and no real quota was tried.
