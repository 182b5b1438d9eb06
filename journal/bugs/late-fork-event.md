# Identical sound tasks failed at random on a busy machine

**Found** by a model tester. `helper.sh | cat`, where the helper ends on a `grep` that finds nothing, gave "exit 1 in a pipeline" in half of 30 tasks of 150 calls, at a load of 60 to 80. 0.2.0 committed them.

**Cause.** A birth is reported by the parent and by the child, in either order. The tracer took the parent's report for the first if the child was not alive. But the child may have run and ended by then.
A blank record then replaced it, so the script's 1 was no longer the `grep`'s. The tracer also forgot that child's end, and kept its id among the living.

**Fix.** The tracer notes each child that reports first, and the parent's report only takes that note away. Asking whether the child has ended would not do, since ids are used again.

**Test.** `test_a_fork_may_be_reported_after_the_child_has_ended` in `tests/worker/test_pipelines.py` gives the events in that order. It failed before the fix.

**Rerun.** 30 of 30 commit, on a machine as busy. The control holds.

**Cost.** None.
