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
changes, the holders' columns are scanned a page at a time. `status` finishes the scan first, so it never
reports too few. That took 0.50 s for 20 million tasks with `bincount` and masked indexing,
and takes 0.10 s with plain comparisons.

## Removing

- An attempt numbered past this leader's own ids is never collected. A node that is cut off with a
  deposed leader still takes outputs from the new leader's workers.
- A drain copies from the holder that stays, not from the one that leaves. That proves the staying copy
  before the other goes.
- A returning node's copies of winners stay as spares. They cost space until the node is drained or the
  outputs are dropped, and they are adopted if both holders fail.

## Delivery

With `drop`, the destination has the only copy, so delivery counts only after a read back. Folders are
written by the node itself and not by the object store library, so that each file is fsynced and then
linked into place, which never replaces another. One node makes the folder, and only for the first
delivery. If each made its own, a path that is not shared, or a mount that has gone, would scatter the
only copies over local disks.

What is left to deliver is derived from the catalog's flags, so an order that is lost with its leader is
simply given again, and finds the same bytes already there.
