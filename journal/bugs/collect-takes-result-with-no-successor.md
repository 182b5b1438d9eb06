# `collect` removed a step's last results, after a redo had renamed the parent's file

**Found** by a model tester, on real processes. The step's pattern matched nothing any more, so it had no task. Plain `collect` emptied its destination.

**Cause.** `succession.replaced` took an input with no file for the step as replaced, if the old output was *condemned*.
Every output below a redone task was. That exception came with [an earlier fix](redo-overwrites-last-sound-copy.md), and the manual never had it.

**Fix.** The exception is deleted, with the flag `CONDEMNED` and the pass of each redo that set it. An old output is replaced only if each of its inputs is in a new one.

**Cost.** If an input rightly has no file any more, the old result stays until `collect --unreplaced`.

**Test.** `tests/core/steps/test_partial_groups.py`, `collect_leaves_a_result_whose_inputs_have_no_file_for_its_step_any_more`.
