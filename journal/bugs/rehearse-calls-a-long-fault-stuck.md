# `rehearse` called a run stuck while its own fault lasted

Found by a model tester, on real processes.

**How it showed.** `--fault 30:kill:tape:140` ended in violations and exit 1, before the service was back.

**Cause.** The wait for progress knew the scenario's events, and not the faults.

**Fix.** Time counts only once every fault has ended. That includes a dead drive, which has no step to undo it.

**Test.** `test_a_fault_that_is_still_in_force_is_not_called_stuck`, in `tests/rehearsal/test_run.py`.

**Cost, and what else was considered.** A run that is truly stuck says so only after its longest fault.
