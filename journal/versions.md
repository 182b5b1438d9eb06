# Versions that cannot be forgotten

## The problem

Two builds both said protocol 3 and format 1. The newer logged a record that the older did not know, and two old coordinators died 32 and 35 times in a rolling restart.
Since 0.3.0 more records had been added, and the log's frames, its batches, and the storage and tape folders each still had a constant that said 1.

## The decision

- **One stored format**, `files.FORMAT`, now 2. A release reads all earlier ones. It marks a folder when it opens it, so an earlier release refuses the folder at its
  start, before it has changed anything. The mark is written in place, since a disk may be full.
- **Shapes are pinned at each release.** `tests/formats/schemas.py` writes out every msgspec record, Arrow schema, `struct` layout and SQL table. 0.3.0's pin was made by
  running it on that release's source. A test fails if a shape differs from a pin with the same number, and another if pyproject's version has no pin.

| option | why not |
| --- | --- |
| Pin the present shapes, and raise the number with each change | Records change many times between releases, and nobody runs those builds |
| A list of the modules that count | A new module would be forgotten, which is the bug itself. The list is of those that do not |
| A digest in place of the shapes | A failure could not say what has changed |
| Let the new release speak protocol 3, for a rolling upgrade | Delivery, relays and listings have all been replaced. It would keep a second copy of each for one hour of a cluster's life |

The pin does not see a change of meaning that keeps its shape, nor the NumPy columns of a checkpoint. The stored clusters in `tests/formats` guard those from the other side.

## An upgrade with no recall

A leader reads a node's files again once it has missed that node for long enough. So the coordinators stop before the storage nodes and start after them, and nothing
in the product had to change. The checker's part `upgrade` plays that from 0.3.0, with a stop longer than `storage_grace_s`.
