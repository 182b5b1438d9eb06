# A storage node that had never started took a share of the cap

A model tester found it on real processes. After `node add` and a restart of the leader, a running campaign stopped
for lack of room, and `status` never named the node.

**Cause.** The cap was split among all nodes of `cluster.toml`.

**Fix.** Once there is a campaign, it is split among those that have joined.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_a_node_that_has_never_started_takes_no_share_from_running_campaigns`.
It fails without the fix. The tester's script can no longer submit its campaign, since a shell pipeline with no
`pipefail` is now refused. A copy that differs only in that holds, with its trigger and without.

**Cost.** A node that is late for the first campaign gets its share as an added node does.
