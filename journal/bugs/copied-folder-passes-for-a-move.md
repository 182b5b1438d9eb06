# A copy of a storage node's folder passed for a move

Found by a model, by reading [an earlier fix](twin-passes-for-a-move.md).

**How it showed.** A copy started at another address while the node was cut off. It got the node's share, so the original's files were outside the cap.

**Cause.** Any disk that remembered a share passed for the node's own.

**Fix.** A copy is made either while the node runs or while it is stopped.

- A running node keeps the file `in-use` in its folder, with its address. A folder that has one does not start on another host, nor as another folder on the same host at another port.
- Each joining has a number, which the catalog and the node's disk both keep. A disk at a new address that lacks the last one is refused until `node destroyed`. That also stops the folder that a move left behind.

A copy of a stopped node that starts before the original does again *is* a move, and the original is then the one that is refused.

**Not chosen.** Only the leader's word that the node had stopped: `down` stops the coordinators first, so they never hear it. The last incarnation in place of a rising number: after a restore, the catalog has an older one than every honest disk.
The number is written in place beside the share, so that a node with a full disk can still move.

**Tests.** `tests/storage/test_in_use.py`, and the last three of `tests/core/peers/test_roster.py`.

**Cost.** A stored field, and one in two messages. To move a crashed node's disk to another host, the operator removes `in-use`, since it cannot be told from a cloned machine's. The refusal says so.
