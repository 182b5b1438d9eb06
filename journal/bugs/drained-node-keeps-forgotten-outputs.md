# A node was called drained while it had outputs that a restore had forgotten

Found by a model tester, on real processes. An old backup was restored, two nodes were drained and scrapped, and the later
backup turned up. 10 of its 60 outputs were lost.

**Cause.** `drained` went by the catalog's holders alone.

**Fix.** A node stays `draining` until a listing shows no forgotten output, or the operator gives them up with `node tidy`. The alarm
`outputs_forgotten` names both ways. They are not moved, since the catalog has nowhere to record their holders.

**Test.** `tests/core/outputs/test_reconcile_drains.py`, which failed without the fix.

**Rerun.** The script can no longer set its scene up, since the node never says `drained`. Its control holds.

**Cost.** After a restore, a drain may take one more command.
