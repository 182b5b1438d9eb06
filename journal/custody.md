# Keeping two copies of 60 million outputs

## The problem

The catalog says which two nodes hold each output. Disks are wiped, rolled back and rot, leaders
change in mid-repair, and commits never stop meanwhile. Removing the wrong output loses data for good.

## Comparing a disk with the catalog

**One listing, and a mark for each output seen**, was the first plan: whatever is unmarked at the end
is missing. It needs a bit for each task and node. It is also wrong for an output that is stored after
its page was listed and commits before the end, unless every commit updates every pass. Not built.

**Two passes that share nothing.** Chosen. The leader asks "do you have these?" only about outputs that
had committed before the question, and separately lists what the node has, to find garbage. It reads
everything twice, and keeps only a cursor.

That left a hole, which the seeded simulation found (trial 1415 of 2,000): a copy goes bad after its
receipt and before its commit. The node's report named an attempt that had not won, and was ignored,
and the commit then counted the copy. The leader now remembers such reports until the commit, and a
node repeats its losses to each new connection.

## What needs repair is derived

A commit has two good copies by construction, so commits cost custody nothing. When a node's standing
changes, the holders' columns are scanned a page at a time. `status` finishes the scan first, so the scan
hides nothing. That took 0.50 s for 20 million tasks with `bincount` and masked indexing,
and takes 0.10 s with plain comparisons.

## A count that is never too low

A wiped node's losses were counted as they were found. With 14,000 copies gone, `outputs_degraded` was
up to 13,660 short, and an operator who trusts it takes down a second disk.

| option | |
| --- | --- |
| Mark the node as `checking` | Tried first. The number was still wrong, and alerts and scripts read the number |
| Strike out all of a restarted node's copies, and adopt them again | Not built. A plain restart would start copying terabytes |
| Doubt every node until this leader has checked it | Not built. Each failover would call everything degraded for a whole pass: 5 minutes at 60 million outputs |
| An id on each disk | Not built. It shows a wipe, and not a rollback |
| Note in the catalog which incarnation was checked, and doubt any other | Chosen. A disk changes only between incarnations, and the last release can apply the note's record |

A node that is away is doubted too, since a new leader cannot tell it from one that is back, empty, and
has yet to say hello. The price is a count that jumps at each restart, and for a moment at a failover.
A manifest is kept for longer than that, so it waits for the first 3 s of a term while any node is in doubt.

Doubt never counts as `outputs_lost`, which advises `redo`. It never changes what is repaired or
removed, and the manifest's `nodes` still names a doubted holder, as it may have the only copy.
The count is made only when asked for: 0.14 s for 20 million outputs whenever the doubted nodes change, and
0.1 ms after that. Not covered: a disk that changes under a running node, which the scrub, an audit or
the next check finds.

## Why a repair took a minute

The check asked about one campaign at a time, and so did each order to copy. Each question waits for
the last one's losses to be durable, then for a round trip, then for a pause. So the time went by the
number of campaigns, and the outside check makes many small ones. That also explains its count of 823:
copying kept up with finding. Small campaigns now share questions and orders.

`taskset -c 8 python -m bench.repair --campaigns N` puts every process on one core of a busy VM, and loses
about 14,000 of 56,000 copies. One run each:

| campaigns | before: seconds; most copies missing and not counted | after |
| --- | --- | --- |
| 1 | 2.6; 5,201 | 2.4; 0 |
| 100 | 7.1; 13,660 | 3.0; 0 |

The minute itself was not reproduced. This cluster was idle and on loopback, and that one was under load.

## A repair that never began again

One trial of 10,000 (seed 7163) ended with 60 outputs on one copy, and the repair idle. A round that can place
nothing waits for a node to come, go, or get room. Silence, added later, was a fourth way for a target to
change, and woke nobody. So a round that met only silent targets was the last. The repair now compares what it
chooses targets by, in each step. Retrying on a timer would also have done, but would scan every needy output
for as long as a site has too few nodes. The 1,500 seeds that were run after that change did not show it.

## Removing

- An attempt numbered past this leader's own ids is never collected. A node that is cut off with a
  deposed leader still takes outputs from the new leader's workers.
- A drain copies from the holder that stays, not from the one that leaves. That proves the staying copy
  before the other goes.
- A returning node's copies of winners stay as spares. They cost space until the node is drained or the
  outputs are dropped, and they are adopted if both holders fail.
- Spares are found by listing the nodes. That used to wait until the campaign owed nothing, which one lost output put off for good (seed 38001925).
  It now also comes an hour after the last drop. Listing after every drop would read 60 million outputs all day.

## Delivery

With `drop`, the destination has the only copy, so delivery counts only after a read back. Folders are
written by the node itself and not by the object store library, so that each file is fsynced and then
linked into place, which never replaces another. One node makes the folder, and only for the first
delivery. If each made its own, a path that is not shared, or a mount that has gone, would scatter the
only copies over local disks.

What is left to deliver is derived from the catalog's flags, so an order that is lost with its leader is
simply given again, and finds the same bytes already there.
