# The redo of `STEP.shared` that `why` advises superseded a sound output whose raw file was retired

**Found** by a model tester, on real processes. It was accepted with no word of it. The fix of
[redo-supersedes-what-cannot-be-remade](redo-supersedes-what-cannot-be-remade.md) had missed it.

**Cause.** A supplier's redo does not reach up to the tape, so the review never saw the retired file. It also
took every redone copy for a bad one.

**Fix.** The review looks at the step's gone inputs itself, and a copy is bad only if its file was corrected
or retired.

**Test.** `tests/cli/test_steering_redo_review.py`,
`test_copying_a_shared_file_again_does_not_cost_the_last_trace_of_a_retired_file`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** That review runs on the leader's loop, once some file is retired. A copy that is only gone
is now [made again with no such redo of the step](step-waits-for-ever-on-shared.md).
