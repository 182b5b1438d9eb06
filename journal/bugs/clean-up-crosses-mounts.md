# The worker emptied a shared folder that a command had left mounted in its scratch

**Found.** By a model tester. A command mounted a shared folder, and was killed at its time limit
before it could unmount it.

**Cause.** `shutil.rmtree` descends into mount points.

**Fix.** `worker/removal.py` tries `rmdir` on each folder first, and enters it only if the answer is
"not empty". For a mount point the kernel says "busy" instead, also for a bind mount of the same
disk. The worker logs a folder that stays.

**Test.** `tests/worker/test_scratch.py`, `test_what_is_mounted_in_the_scratch_is_left_alone`. It
failed before the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** Two more calls for each folder. The mount and the folders above it stay until a person
removes them.

**On the way.** Comparing devices would miss bind mounts. Comparing mount ids would work, but needs
a read of `/proc` for each folder, which `rmdir` makes needless.
