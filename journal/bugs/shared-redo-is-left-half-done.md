# A redo of a step's shared files stayed half done if its leader and its caller both went

Found by a model tester, on real processes.

**How it showed.** The step's outputs were superseded, their removed inputs were never remade, and `wait` exited 3.

**Cause.** Such a redo is two changes. Only a repeat of the call gave the second.

**Fix.** The catalog records that the sequel is owed before the first change, and any leader gives it.

**Test.** `test_the_next_leader_remakes_those_inputs_if_the_caller_has_gone_too`, in `tests/cli/test_steering_redo_review.py`. Its first form waited for `redone`, which counts superseded outputs, and so passed without the fix.

**Cost, and what else was considered.** A record in format 3. If the leader goes before the first change, the next one remakes any inputs that the step lacked already, as the redo would have.
