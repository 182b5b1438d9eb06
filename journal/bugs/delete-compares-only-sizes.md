# Last copies went on the word of a file's size

Found by a model, by reading. Shown with one byte changed in a delivered file.

**How it showed.** `outputs --delete` took both sound copies of an output whose delivered file had other bytes of the same size.
So did a `drop` that had waited for a step, the removal of a delivered intermediate, and the end of a `collect`'s hold.

**Cause.** All four go through one look, `FindOutputs`, which compared the path and the size. [That was a choice](../seen-before-removal.md): "a path is written once, so its size will do, but for rot".

**Fix.** The look compares bytes, in `storage/destinations/delivered.py`.

| the file | is checked by |
| --- | --- |
| can be read | its SHA-256, read through |
| is only on tape, and the site shows its Adler-32 | that sum, against the sum of a node's copy, which is itself checked by SHA-256 |
| is only on tape, with no sum, or no node gives a sound copy | a recall. The output is put off until then. A site that refuses the recall leaves it unseen |

A standing order delivers such an output again, finds the damaged file in its way, and raises `delivery_refused`. The copies stay.

`drop` at the moment of delivery and `--fetch --delete` already read each file, within the same order or command.

**What else was weighed.**

| option | judged |
| --- | --- |
| Store each file's Adler-32 in the ledger | Outputs that are already committed have none, so the nodes' copies would be needed anyway |
| Take the sum from the manifests | It needs a search of them by output, and is null for some entries |
| Send each order to a holder | The 500 outputs of an order lie on many pairs of nodes. Any node may read any other's outputs |
| Use a disk site's checksum too | A site stores it at the upload, so it does not show rot |

**What the first try missed.** A sealed campaign's verifier counted as idle while it rested for a recall. It was let go, and its successor asked the site again at once, without end.

**Cost.** These removals now read what they remove once more, through one node for each campaign, 16 files at a time. A store that charges for reads charges for that. Not measured.
An object store that has moved a file to a class which cannot be read leaves it unseen.

**Tests.** `test_a_look_notices_one_changed_byte` in `tests/storage/destinations/test_folder_doubts.py`, the two `test_a_look_*` of `test_archive.py` there, and `test_a_look_at_tape_names_the_nodes_copies_and_waits_for_a_recall` in `tests/core/outputs/test_verifier.py`.
