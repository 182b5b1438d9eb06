# With `--no-require-ptrace`, a crash went unseen if the parent waited for a process group

**Found.** By CI, once: `test_a_crash_is_seen_however_the_parent_reaps` got a result from a program whose child had aborted, and that reaped it with `waitpid(0, 0)`.
Twelve loops of that program on eight cores committed 40 of 1,759 runs.

**Cause.** The seccomp watch did not hold a wait for a group, so the parent reaped the child while the keeper looked at it. The keeper looks twice: for the status, and then for
the name. A child that was gone before the first look counted as killed. One that went between the two did not count at all: the error of the second look was dropped, and
a process that is reaped while `/proc` is read has a `Tgid` of 0, and passed for a thread.

Reading found two more effects of that wait. A child that another thread started during it, and that crashed within 0.25 s, was never seen. And one that died of PIPE could fail a sound attempt.

**Fix.** A death whose signal is known counts even if the process can no longer be described. That also covers the waits that are still not held, such as one with `__WNOTHREAD`, and a
child that the kernel reaps in place of the one that was seen. And a wait for a group is held like any other.

**Test.** `tests/worker/test_wait_watcher.py` reaps the child at each of the two moments, and has the second thread. Each of its three tests failed before the fix. The test that CI failed
is unchanged, and has one more case, with `__WNOTHREAD`.

**Rerun.** The loops committed none of 1,792 runs, and none of 1,861 with `__WNOTHREAD`.

**Cost.** A wait for a group takes the 5 ms that the others take. A helper that has asked to die with its parent is not excused if it is reaped between the two looks, since its parent is then unknown. That has a test in `tests/worker/test_endings.py`, which is expected to fail.

**Left.** A wait with `__WNOTHREAD` or `__WCLONE` is still not held, so a child that it reaps and that died of PIPE can fail a sound attempt.
