# Outputs on two read-only nodes counted as lost, and were never copied off

**How it showed.** A model tester found it. Both holders' disks turned read-only and were given up. `--fetch` got every output,
while `wait` exited with 7 and the alarm named no node to bring back.

**Cause.** A node that was given up was worth as little as one that was written off, even while it was connected, and the repair
skips outputs with no such source.

**Fix.** A given-up node that is connected has a worth of its own. Its copies count as none of the two, but an output that has one
is degraded and is copied from it. The alarm names nodes by their worth.

**Test.** In `tests/core/outputs/test_repair.py`, `outputs_on_two_nodes_that_are_given_up_and_readable_are_copied_off`. The
tester's script now holds, with its trigger and without.

**Cost.** Nothing that we know of.

**On the way.** An output on a node that was given up was counted twice in `outputs_degraded`, as short of a copy and as in doubt. It now
counts once.
