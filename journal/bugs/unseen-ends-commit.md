# A failed `zcat` passed under a parent that ignores CHLD, or after an earlier `>(head)`

**Found** by a model tester. Both committed 24,933 of 50,000 lines.

**Cause.** Linux reaps the children of such a parent, so nobody got the status, yet the child was no orphan. And a shell that had redirected one command to a reader that left was excused for good.

**Fix.** A child that is gone, and whose page faults were added to no parent's, is an orphan. A shell's output is the pipe of its stage for as long as it holds that, never a `>(...)` of its own, and is looked at again at each fork.

**Test.** `test_a_child_that_linux_reaps_for_its_parent_is_an_orphan`, and four broken scripts in `tests/worker/test_roles.py`.

**Not chosen.** Asking whether the parent ignores `CHLD`. `SA_NOCLDWAIT` does the same, and /proc does not show it.

**Cost.** Four reads of /proc for each process that fails.
