# Campaigns that wait for room, or no longer fit

## The problem

A campaign was reviewed once, when it was submitted. Three things could undo that review afterwards, and the manual
listed them as limits: a new node, which makes every share smaller; an old disk; and a corrected inventory. In 2 of
2,000 `--changing` trials (32000309 and 32001619) a campaign then waited for ever, with no alarm and no figures.

We had blamed `inventory correct` for both seeds. That was wrong: those trials only ever made files smaller. The shares
follow the largest file in the inventory, so *adding or correcting any file* could move them, under a campaign
that did not read it. One cause lay behind the new node and both seeds: the split of the cap was a function of the nodes and the
inventory, and knew nothing of the work.

## The split

| option | verdict |
| --- | --- |
| Refuse the node or the file | No. Neither is at fault, and a node joins by starting, with nobody to tell |
| When no order fits, put the cap on as few nodes as possible | Not enough alone. That split has the least room in gaps, but the proof also counts files: three shares of 1.2 files take three, and two of 1.8 take two |
| Let the shares move, and move them back when a proof fails | Not built. Reads are taken back twice, and the split to go back to has to be recorded anyway |
| Record the split, and move it only with a proof for the new one: chosen | A new node gets its share one plan later. It takes outputs at once |

Each plan in trouble, or under a split that is not the ideal, tries the ideal, the one in force, and the tightest.
It takes the one under which most campaigns fit. The tightest is for campaigns that were suspended while the split moved.
An ordinary plan does none of this.

Both seeds now finish. The trials then got new nodes and corrections that make files larger. On tiny sites 2 of 4,800
gridlocked, **both caused by the new code**: the split had moved on a proof that left out the copies of a node that was
down. Those come back under promise 1, unlike a written-off node's. The same gap was in every plan that counts on an absent
node's room, though no seed had shown it.

| option | verdict |
| --- | --- |
| Treat such copies as written off, and delete them if no order fits | The simplest, and complete. But it takes more out of promise 1 |
| Count them in every proof | Not built. While a node hangs, the buffer would be proven only for all nodes, and the live ones could fill |
| Count them where the proof needs their node, and move no split without them: chosen | A new leader that has never heard the node cannot count them. It orders nothing on such a plan until the node is back or written off |

One more gridlock, in 6,000 seeds with every fault of nodes at once, came after a drain. No split of the remaining nodes had an
order, so a new leader had no guard, and spoiled the way back to the old split. The recorded split is now guarded while its nodes are out.
The test for that then found a flaw in the proof itself: its count of files takes every node to be within its share, and after
shares move, one need not be. Such a proof is no longer believed while a node is overfull, and a fourth split begins from
what each node holds. At first it replaced the tightest, and 7 of 4,800 seeds then called a campaign too large that was not.

The last was a node that had lost its share but still held two files, and was down when more tasks came in. Its copies now count in
every proof until it has shrunk.

Seed 36654121 showed that one of the "fixed" orders was not. The order as on tape followed the files' present places, so a repack took it
away from a campaign that had no other. A correction, a read from a second copy or a new cartridge could have too. It now goes
by the entries as first listed. The price is that a repack which brings a task's files together does not help that order.

Two more traps were found by reading, and then built as tests. The split moves under a suspended campaign, which could then fit none of the four: three shares
of 1.1 files hold three, and after two nodes of 1.9 have joined, no split on offer does.

| option | verdict |
| --- | --- |
| The split waits for suspended and deferred tasks, as for queued ones | Not built. A new node would stand empty for a campaign that may never return |
| Offer the even split of the first *k* nodes, for each *k* | Not built. That is up to 100 proofs for each plan in trouble |
| Each campaign remembers the split from before it gave up claims, and that is on offer: chosen | One more proof at most for each such campaign, and only if no earlier split suits all |

And with every node of the recorded split down, no plan was made, so new nodes got no share even of a cap that had room. That split now
counts for nothing while all its nodes are written off. If they hold the whole cap, promise 3 leaves the others none until one is back or declared destroyed.

Letting campaigns with single inputs in first changed the order of seniority among campaigns submitted together, and cost
`joined` 0.7 days at 60,000 files (67.8 against 67.1). They keep their order again.

## The list of copies

It was skipped above 20,000 copies, for its size, and whenever a node was unheard, without being made up for. Sorted
numbers, as differences, compress to 183 kB for 200,000 copies among 600,000 ids, in 34 ms. So the limit is gone, and a
plan that could not take the list is made again when it can.

## One rule for trying again

There were four triggers: a fiftieth of the open tasks, half of the buffer, an empty buffer, and a site at rest. Each had
come from one stalled seed. A plan now notes what stood in its way (open tasks, bytes on disk, absent peers), and is made
again when one has shrunk by a fiftieth, or at all when the site is at rest.

That also cut what a queued campaign loses. A late campaign needs 20 files of room beside 88 that it shares, in a buffer of 100
(`test_room.py`). Waiting for half the buffer deleted 44 of them. Now it is 8, the least that makes room.

## Why a queued campaign has no claims

Let one campaign read the rows of a square of n × n files, and another its columns, with room for n to 2n − 2 files.
Each fits alone. If both have claims, no file can go until its row and its column have both run, and by then 2n − 1 files
are on disk. So promises 1 and 3 leave no schedule: one campaign must be refused, or wait without claims. We prefer it to wait.

What was not forced is gone. A campaign with one input a task cannot gridlock the buffer, and used to be queued whenever
the others had no proof. It now always starts.

**Keeping released files for a queued campaign while there is room** was designed and not built. Promise 4 has a file
that nobody claims gone in 5 minutes, and the referee holds us to that. Within 5 minutes the only campaigns that start are those
that wait for a drain, and those files are just what must go. **Starting a part of the campaign** would have the scheduler defer
tasks of an active campaign, which promise 1 leaves to owners.
