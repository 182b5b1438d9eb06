# One failed task of a trial cut its group in two

**Found** by a model tester, on real processes. A dataset ended with two merged files, though it was under the step's limit.

**Cause.** The step took a trial with no open task for complete.

**Fix.** A step with `group_by` cuts nothing while a task of the trial, in any campaign above it, is held or deferred.

**Tests.** In `tests/coordinator/test_expansions.py`: `test_a_failed_task_of_a_trial_does_not_split_its_group`.
