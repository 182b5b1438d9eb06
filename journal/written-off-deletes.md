# New claims beside a node that does not answer

## The problem

A delete may be on its way to a node that does not answer, and a new campaign may claim that file. The first release waited for
the node's write-off, so a `submit` took up to 106 s. We then [let deletes lapse](presence.md#new-claims-without-the-absent-node) by the node's clock, and
`submit` took 4 s. But promise 1 came to assume that clock's rate, and that no node stops between its check and its unlink.

No protocol can keep such a file for certain. Some step on the node cannot be undone, the node may be stopped just short of it, and
the leader cannot tell that from a crash. So a new claim either waits without bound, or does not count on that copy.

## Options

| option | verdict |
| --- | --- |
| Wait for the node's write-off | Correct, and 75 s for every `submit` after a failover. It was the first release |
| Deletes lapse by the clock | Built, and taken out. A rate and a pause are assumptions that the promise did not have |
| Two steps: rename, report, and unlink on a second order | The second order is in flight just as the first was. All that it adds is the node's word that the copy was out of use, for a rename, a message and an append in every release. Not built |
| Read the doubtful files again, and then answer | Minutes on real tape, and a new leader does not know which they are. Not built |
| Record a write-off of just those copies | Chosen. The promise has always left out a copy that is written off, and the barrier rule has always ended at one |

The record names no copy. It covers every delete that an earlier leader orders, and those of this leader so far. A new leader
need not know which they are, since it counts on no copy of a node until that has listed them, and a copy that is being unlinked is not listed as staged.
The 4 s decide only when the record is made.

A record alone would have made the unlink of a claimed file *more* common than the lapse did: every paused node has deletes in its
socket. They would be excused, and cost no read that a prompt delete would not, but a watcher of the disks would see them. So the leader also closes the
connection, and the node asks the kernel (`POLLRDHUP`) before each unlink whether the delete's connection is still open. That needs no clock, and
replaces the stamps on deletes, the estimate of the clocks' offset, the node's lease, and the reconnect after each lapse. The outside checker was given no excuse
for these copies, and [it found some](independent-check.md#promise-1-after-the-write-off-of-deletes). The check could poll the wrong socket, and no close reaches
a node that is cut off, or whose leader is paused. So an unlink also waits while the leader is silent, and for a second after a long silence. That uses the node's clock,
but only to save copies. What the record is left to cover is a node that stops after these checks, or a link that delays deletes for seconds with no gap.

## How it was checked

The trials' network used to let late deletes lapse. Now a node that is held up carries out every delete that it was sent, even after
its connection was closed, which is the worst that a real one can do. Such an unlink is excused only if a durable record covers that very delete,
and the leader of the day does not count on the copy. With the record left out, the trials find an early delete within 26 seeds.

Our first draft marked the written-off copies as having no delete on the way. A change made at the same time let the leader count again on
a marked copy of a node that is briefly away, and together they would have broken the promise. They are now taken to be not whole, until the node lists them.

## Restarts in turn

The first release promised that restarting every node in turn recalls nothing. Giving a node up after 11 s had quietly made that
"if each is back within 11 s", which a reboot is not.

| option | verdict |
| --- | --- |
| Go back to the whole grace for all | A killed node's tasks and their other inputs would wait for 60 s, with a tight cap. Not built |
| Give a stopped node up early if tasks wait for it | At the end of any campaign they do, so the promise would have a condition again. Not built |
| A node that gets `TERM` says so, and keeps the whole grace | Chosen. With the hot file's node stopped for 40 s, the lab read nothing again |
| Any other node is awaited for a mount and an unmount, between 11 s and the grace | Chosen too. On real tape, reading again cannot be quicker than that, so a crash and a reboot cost no recall either |

One such stop kept 100% of the pace. In another, a campaign arrived meanwhile and made a file on that node hot. Its readers filled the buffer, and commits stopped for 6.6 s. Such a file is now run from the
workers' caches, like one that was hot before. Two later stops gave 94 and 99%, though we do not know that either met that case. If no worker has it, its readers wait for the node, for the grace at most.
