# Superseded outputs counted as `delivered`

**Found** by a model tester, on real processes. After a redo of ten tasks, `status` and the metrics said "10 committed, 20 delivered".

**Cause.** The account summed each member's count of deliveries, which superseding does not lower.

**Fix.** `account._delivered` counts only outputs that stand, and leaves out those of a withdrawn revision. The stored count is
as it was: routes use it to tell whether a folder has been delivered to.

**Test.** `tests/cli/test_steering_redo_review.py`, `test_superseded_outputs_do_not_count_as_delivered`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** A status goes over two columns of each campaign that has delivered, and has both valid and superseded outputs:
about 1 ms for a million tasks.
