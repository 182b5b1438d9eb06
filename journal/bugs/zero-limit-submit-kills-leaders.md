# A submission under a buffer limit of 0 ended each leader in turn

A model tester found it on real processes. Its tasks had several inputs, all empty.

**Cause.** `guard._best` divided by the largest share, and any error of a job ended the process.

**Fix.** The division is guarded. An error in a review now refuses that submission, since nothing has changed yet.
Errors in other jobs, whose results the core cannot do without, still end the process.

**Test.** `tests/coordinator/test_troubles.py`, `test_empty_inputs_are_planned_in_a_buffer_of_no_bytes` and
`test_a_review_that_fails_refuses_its_submission`. It fails on e457525. The tester's script now holds, with its trigger
and without.

**Cost.** None. The simulator still stops at such an error, so that the trials find it.
