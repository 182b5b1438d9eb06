# With `--no-require-ptrace`, two rare kinds of wait can fail a sound attempt

**Fixed.** The watch without `ptrace` [is gone](../statuses-alone.md).

**Until then it was open.** A model found the first by reading, and the second on a real worker, while it reviewed [the holding of waits for a group](crash-reaped-while-seen.md).
Neither commits anything wrong, and a worker that traces has neither.

**A wait with `__WNOTHREAD` or `__WCLONE`** is not held. If it reaps a child that died of PIPE before the keeper has looked, the signal is unknown, and counts as a crash.
To hold it, the keeper would have to know which children it can reap. Otherwise a wait that should fail with ECHILD would hang.

**A wait with `WCONTINUED`** is held, but is not let go when a child is continued, since `/proc` does not show whether that has been reported. A program that waits for nothing else hangs
until a child ends, or the time limit: 6 of 6 tasks did. That was so for a wait for one child, and is now so for a group. Not to hold such waits would let crashes go unseen, since shells with job control make them.

No fix was built. Make, Bash with job control, zsh, `xargs -P`, `timeout`, Perl, Python's `multiprocessing` and nine other programs that wait for groups all committed, 6 tasks each.

**Tests.** The last two of `tests/worker/test_wait_watcher.py` are expected to fail. The first pauses the keeper while the child dies.
