# A `retry` superseded a good sum that could never be made again

Found by a model tester, on real processes, before any release had it.

**How it showed.** A group had gone on without an abandoned task. Its intermediate inputs were removed, and one of their files was retired. A `retry` of that task then superseded the sum.

**Cause.** The fix for [split groups](redo-splits-a-group.md) formed the group again without the check that a redo makes.

**Fix.** Such an output stands. The further outputs get a task of their own, which is deferred, so no partial sum passes for the whole unasked.
Holding it failed the catalog's check, since a held task needs a failure. Refusing the `retry` was not built, since the parent's other readers may need its output.

**Test.** `test_a_sum_that_could_never_be_made_again_stands_and_the_rest_is_held`, in `tests/core/steps/test_former_whole_groups.py`.

**Cost.** The owner must `retry` or `abandon` that task.

**The first fix was too narrow,** as reading and then another model tester showed. It checked only the group's own inputs. So a later step's output was still superseded if its other inputs could not be remade or the step was cancelled,
and so was a sum whose shared file was retired. `cascade.irreplaceable` now follows all that would be superseded. The test is `test_a_later_step_s_output_stands_if_it_could_never_be_made_again`.
