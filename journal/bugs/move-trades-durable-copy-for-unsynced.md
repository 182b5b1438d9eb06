# A durable staged copy was deleted in favour of one that was never fsynced

A model tester found it on real processes, in [the move of hot files](r25-hot-file-stops-linked-campaign.md). Its script was lost with a machine, so a model rewrote it. Each storage node has an ext4 image of its own. A node with a hot file is drained, its copy goes, and the file systems are shut down with no flush. No disk then had the claimed file.

**Cause.** A spare was deleted once another copy was whole and within reach. A copy of up to 64 KiB was never fsynced, and a larger one only after it had been reported. (With a large file the script loses that race, and holds.)

**Sibling.** The move only made it easy to meet. A node that returns after its file was read again had its durable copy deleted in the same way, and the script's `--spare` left an empty file. Copies of outputs, by repair, drain or salvage, and deliveries to a folder were read for the same mistake, and all fsync first.

**Fix.** An fsync in the move would have left the sibling, so the rule is where deletes are judged (`core/buffer/copies.py`). The leader asks the other copy's node to fsync it and its folder, and the spare stays marked until the answer. It is judged afresh meanwhile: kept if the other node fails, deleted if the claims end. A new connection or leader asks again. A copy whose fsync has failed is never confirmed by that process, since the kernel reports such an error only once.

**Cost.** Two messages, and a round trip and an fsync before a spare's room comes back. After a failed fsync both copies stayed until the file's last reader had committed, which was [a bug](failed-fsync-of-staged-copy.md).

**Test.** `tests/core/buffer/test_moves.py`, the two tests of a spare, fail without the fix. `tests/storage/test_buffer_moves.py` cuts the power after the node's answer. The script holds for a move and for `--spare`, and in its control.

**Trials.** With this fix and those for [giving way](small-campaign-waits-behind-dead-destination.md), 120 fresh seeds of each of the three kinds, from 77200000, passed. On the way, 150 ordinary and 150 changing ones were run from 77190000, and ordinary seed 77190058 broke "untrue account", as it does without these fixes. A redo by revision is refused there because another has just taken its tasks, so the revision stays withdrawn. The status counts its outputs as superseded, and the checker counts them as committed.
