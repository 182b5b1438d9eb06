# A removal that landed late took a task's last version

Found by model testers, on real processes, in several forms. One redesign ends them all.

**How it showed.** `collect` ordered a removal, the successor was lost, and the removal then landed. The command even said that the old output stays.

**Cause.** The removal rested on a look at the successor, and nothing kept the successor after that look. A request that has been sent cannot be taken back.

**Fix.** [The nodes hold the successors](../collect-holds-successors.md) until the removal has been answered and the successors have been seen. No removal is called off.

**It ends** [the hung request](late-removal-after-collect-has-spared.md), [the paused node](paused-node-removes-after-collect-has-spared.md), [the wrong count](collect-says-removed-outputs-stay.md),
[the stall behind one closed successor](closed-successor-stalls-collect.md) and [the `collect` that never ends](slow-removal-never-ends.md).
A successor that is damaged and keeps its size no longer passes for sound before a removal, either.

**Tests.** `tests/core/outputs/test_holds.py`, `tests/storage/export/test_read_back.py`, `tests/storage/export/test_late_removal.py`, `tests/formats/test_collecting.py`, and the trials' rule "removed a last version".
