# When most storage nodes fell silent together, no output counted as degraded for 15 s

**How it showed.** A model tester found it. Two of three nodes were stopped with no close. `outputs_degraded` stayed 0, which says
that another node may be taken down.

**Cause.** A leader that misses most nodes calls none of them away, and only those that were away were doubted.

**Fix.** Every node that does not answer is doubted. A doubt gives nothing up. The nodes still show as `up` for that time.

**Test.** In `tests/core/outputs/test_repair.py`, `outputs_count_as_degraded_when_most_nodes_fall_silent`. The tester's script
now holds, with its trigger and without.

**Cost.** Nothing that we know of.
