# Which waits for storage nodes the promises force

A model went through the known issues about storage nodes that were left. Three follow from the promises. Three follow only from the design, and stay open.

## Forced

**Copies that an old disk brings back.** Eight tasks need 26 places of 30 each, and the disk has one file of each. With all kept, any task needs 33. So the cap, the claims and the campaign's end [cannot all hold](bugs/r03-old-disk-copies-deleted.md).

**A shared input on a node that was stopped in good order.** Its readers can get it only from another node or from tape.
If the others are full of claimed files, a copy there passes their shares or evicts a claim, and the stopped node's share is not lent. A read needs the same room.
If the copy outlasts the stop, only tape is left. But a node that returns within 60 s is promised to cost no read, and until then nothing tells it from one that will not.
A longer stop would move the limit of 25 s, and not remove it.

**Unused shares after a restore.** Take a cap of 30, with s3 away. s1 remembers a share of 10, and s2 has a new disk. In one history s2 had 10. In another it was drained, and s3 holds 20.
The backup and both disks are the same, so to use more than s1's 10 passes the cap in the second. The same pair can be made for a share of an earlier edition, and for a restarted node, whose disk may be an old one.
Only a further record, outside the log and the nodes' own disks, would tell them apart. [Witnesses could keep it](restores-and-rosters.md#the-cap), but a restore must work without them.

## Open

**A node that is away with the leader, and the new leader's wait.** They are two sides of one gap: no log says where a copy lies. [Without that](bugs/r34-node-and-leader-lost-together.md) the leader must wait or read twice.
A node with [no share](bugs/new-leader-waits-for-drained-node.md) is no longer waited for. A record for each mount would be cheap, and would free the cartridges that were never visited.
It was not built, since reads would then wait for the log, and the proof against gridlock still has to count on a full share. With real mounts no file is read twice, and queued reads go on.

**A slow node, noticed in 2 s.** A call is late after 0.5 s, and a race takes 0.75 s. So two races fit, and a test rightly asks that a node which loses two and wins the third stays in use.
Overlapping races would be lost to one stall, and would fill the caller's link. A node that is slow only for large transfers cannot be seen at all until one begins. Nothing was built.

**A `submit` within 4 s of such a node.** To answer, the leader must void the node's deletes, and its only means is to close the connection.
For a node that is up and behind with its removals, each `submit` would put those back, against the five minutes of promise 4.
The cure is to let the leader refuse single copies when a node asks whether it may unlink. That changes the exchange on which promise 1 rests, for a gain of 6 s, and was not tried.
