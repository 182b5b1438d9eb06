# Identical sound tasks committed or failed by chance

**Since replaced** by [the rule on statuses](../statuses-alone.md), which knows no program by name. `zcat cut.gz 2>&1 | head -n 1000000` therefore fails, as it did in 0.4.0: it is among the broken scripts of
`tests/worker/test_roles.py`. The cost below was that of 0.3.0. A stage that really fails just as its reader leaves is still judged by chance.

**Found** by a model tester, in [the rule for pipelines](r13-pipeline-commits-cut-output.md). A probe that a Python thread started failed 5 and 8 of 30 tasks. `tool 2>&1 | head -1`, where
the tool prints its usage and exits with 2, failed 15 and 20 of 30.

**Cause.** If the parent reported a birth first, it was looked up by its thread's id, and the child had no parent. And the tool was excused only if `head` had gone before its last write.

**Fix.** The parent is looked up by its process's id. A stage whose errors go down the pipe to a `head`, or a `grep -q` or `-m`, never counts.

**Test.** `tests/worker/test_pipelines.py`: `test_a_probe_may_be_started_by_any_thread`, and sound scripts with the ends forced into each order. The first, and one order, failed before the fix.
`test_no_harmless_failure_counts` has what is left.

**Rerun.** 30 of 30 commit in both cases. The control holds.

**Cost.** `zcat cut.gz 2>&1 | head -n 1000000` commits, as it did in 0.2.0.

**On the way.** A tool that dies of `PIPE` never shows the status that it would have had, so a verdict without chance can only be an excuse. Excusing all that come before a `head` would let
`cat absent | head` and `zcat cut.gz | head -n 1000000` commit, so these still count. Whether the reader saw the end of its input would settle it, but that takes a stop at each of its reads.
