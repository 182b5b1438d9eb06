# A suspended `with_raw` step lost the output of a task that was retried meanwhile

Found by a model tester, on real processes.

**How it showed.** A parent's task was abandoned, the step was suspended, and the task was retried. Its output went once another step had read it. After `resume` the step was held.

**Cause.** The step's task had been abandoned with the parent's, and only a live step follows its parent back. An abandoned task claimed no output.

**Fix.** That of [the abandoned parent](abandon-in-parent-deletes-unread-outputs.md): the claim follows from the flag in the catalog.
Running the follower of a suspended step was not built, since the same gap would have stayed open after each failover.

**Test.** `test_a_suspended_step_claims_the_output_of_a_retried_task`, in `tests/core/steps/test_raw_outputs.py`.

**Cost.** None further.
