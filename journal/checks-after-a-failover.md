# A failover checks only the nodes that may lack outputs

**Problem.** A leader asked each node that connected for every output that the node should have. After a failover that is all nodes, and each node's pass scans every task.
`python -m bench.output_check` gave the leader's cost as 0.55, 1.0 and 1.7 µs a task with 12, 100 and 300 nodes. For a billion kept outputs on 100 nodes that comes to 1,000 CPU-seconds, and to 3.5 hours with the listing.

**What the check was for.** The log already says which run of a node has been checked, so a restart or a restore shows without it. That leaves one case: a node tells a leader of a loss, and the leader dies before it has recorded that.

**Design.** A node's hello says whether the node has told any leader of a bad or missing output since its start. A new leader spares a node that has not, and that the log has as checked.

| option | |
| --- | --- |
| Trust the log alone | It loses the case above. A node repeats its bad copies to each new leader, but not the rows that it lacks |
| Have the leader acknowledge each loss | A node that once had a loss would be spared too. It needs a new message, and such nodes are few |
| Spare a node at every reconnection | Two tests failed, in which a reconnection finds a row with a damaged key. One node's pass is cheap, so only a node's first connection to a leader is spared |

The weekly check was timed from the leader's start, and failovers had stood in for it. With a failover every few days it would now never have come. So each full check is recorded, and a new leader keeps the old date.

**Gain.** A failover with no restart asks for no output, where it asked for two copies of each (`tests/core/outputs/test_reconcile.py` counts the passes). This was not timed on a large catalog.

**What is left.** Each node still lists all that it has, which finds the outputs whose collection was lost with the last leader. That is linear in the outputs, and paced at 409,600 a second: 81 minutes for a billion with two copies.
Silent damage to a row is now found by the weekly check or a restart, and no longer by a failover. Later, nodes learned to [find a lost row by themselves](bugs/damaged-row-passes-a-failover.md).
