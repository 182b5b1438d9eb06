# A redo under a long reduction hung every leader

**Found** by model testers, in four scripts: `redo`, or `amend` in a trial, under a reduction with `files_per_task = 2`.
Each leader hung in turn. The trial's case outlasted a restart of all coordinators.

**Cause.** `cascade._slices` yielded a step even when it had no new key. Each such entry added one for the step's parent and one for
each reader, so the search bounced along the chain without end.

**Fix.** Empty entries are skipped. Each key is yielded once, so the search ends.

**Test.** `tests/core/steps/test_cascade.py`, `a_search_takes_no_more_slices_than_a_few_for_each_step_of_a_chain`.
