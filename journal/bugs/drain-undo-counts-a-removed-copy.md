# Draining and undraining the target of a copy left outputs with one copy, unseen

**How it showed.** A model tester found it. During the drain of s1, the node that was receiving its outputs was drained and
undrained. Nothing was degraded, and one lost disk then lost 13 to 23 outputs.

**Cause.** The target's fresh copies looked like spares of a draining node, and were collected. Its answer still listed them as
stored, so the leader counted them and collected the old ones.

**Fix.** No good copy of a kept output is collected any more ([a drain removes nothing](r01-drain-removes-last-copy.md)). For
the same gap with a copy that goes bad, a node leaves such copies out of its answer at the moment that it sends it.

**Test.** In `tests/core/outputs/test_repair.py`, `a_target_that_is_drained_and_undrained_in_mid_order_keeps_its_copies` and
`a_copy_that_goes_bad_before_its_order_ends_is_not_called_stored`. The tester's script now holds, with its trigger and without.

**Cost.** Nothing that we know of.

**On the way.** Since that rerun, a witness that is still needed is not called `drained`, so the script waits in vain and cannot set its
scene up. Waiting for the alarm that says so instead, it holds.
