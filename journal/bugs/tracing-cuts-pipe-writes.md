# Tracing cut a write to a pipe short, and the output committed

**Found** by a model tester. `python3 upper.py | gzip`, with `PYTHONUNBUFFERED` and a child `zcat`, lost 40 to 400 KB in 16 to 26 of 40 outputs. By hand it lost none of 200.

**Cause.** Linux drops an ignored signal when it is sent, unless the target is traced. So the child's `CHLD` woke its parent within a `write`, which returned a part. Unbuffered Python drops the rest.

**Fix.** The tracer has the thread [finish the call](../resuming-cut-calls.md). That entry has the options, the costs and what is left.

**Test.** `tests/worker/test_resuming.py`.

**Wrong guess.** The first plan was to hand such an attempt back. At about half of all attempts, sound tasks would then have failed.
