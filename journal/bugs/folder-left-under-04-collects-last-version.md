# `collect` took last versions for a dead route that had been left under 0.4.0

Found by a model tester, on real processes.

**How it showed.** After the upgrade no version was left.

**Cause.** [The first fix](alarms-cure-collects-last-version.md) went by a flag that 0.4.0 did not set.

**Fix.** Leaving a route notes which outputs had been dropped. For a marked route with no such note, all count as dropped there.

**Test.** `tests/core/outputs/test_lookout.py`, `test_successors_are_looked_for_at_a_route_that_an_earlier_release_left`.

**Cost, and what else was considered.** A bit for each task and route that was left.

**Since then** [one look for the files](../seen-before-removal.md) has taken the place of this fix.
