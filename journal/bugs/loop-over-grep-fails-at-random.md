# A sound loop over `zcat | grep` failed at random

**Found** by a model tester, in [the new rule for pipelines](r13-pipeline-commits-cut-output.md). `for f in a.gz b.gz; do zcat $f | grep muon; done | sort`
failed 41 of 100 identical tasks when the last file had no match. 0.2.0 committed them all.

**Cause.** A shell had one flag, "my children have only answered", which each child's end set or cleared. A pipeline's stages end in any order.

**Fix.** The tracer only notes facts, and judges when the command is over. A shell's status is compared with those of its last command: its last child, with the
siblings whose pipes lead to it. That is known from the order of births and the descriptors at birth, which no scheduling changes.

**Test.** `tests/worker/test_pipelines.py` has the loop with the ends forced into each order. One order failed before the fix.

**Rerun.** The script and its control hold. The lists of sound and broken scripts also pass under zsh 5.9 and BusyBox.

**Cost.** One more read of `/proc` for each program that a shell starts, which did not show in a loop of 200.

**On the way.**

- "Any program in it has ever failed" needs no order at all, but would fail `cat $f || continue` in a loop that ends on a `grep`.
- Reading the rule for other races gave two. A stage looked like a `$(...)` until its reader had taken the pipe, so it is now remembered until then.
  And a `<(...)` that its shell had not reaped was judged a second time, as a background process, with none of the excuses.
