# One bad bundle kept all others out of the index

A model tester found it at 81d249f5. `--resume` gave the same refusal for good.

**Cause.** The lists were taken only from a complete campaign, and some damage to a zip crashed its task.

**Fix.** The lists that exist are taken, and the other bundles are named. So is one that has changed since it was read. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/cli/test_members.py`, `test_a_bundle_that_tape_has_lost_keeps_no_other_out_of_the_index`.
