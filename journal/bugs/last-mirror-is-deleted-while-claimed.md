# With the original's node dead, the last mirror went once fewer than 8 tasks claimed its file

A model tester showed this on real processes.

**Cause.** The review of mirrors did not ask whether another copy was within reach. Two testers found it.

**Fix.** The verdict on copies judges mirrors too. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/core/buffer/test_mirrors.py::test_the_last_copy_in_reach_stays_when_few_tasks_claim_it`.
