# A slow reboot of one storage node filled the others' output areas for good

Found by a model tester, on real processes. Three areas were 62% used. After one node had been down for 70 s they stood at 93, 93 and 62%, and
no task started.

**Cause.** The repair copied the absent node's outputs to the others, and nothing ever removed a third copy.

**Fix.** `core/outputs/spares.py`. While a node is short of room, all are listed once a minute. Of an output with three copies, the one on
the node with the least room goes. First the other two are read through, and recorded as the holders. One batch runs at a time, and it is
dropped if one of its nodes fails, reconnects or drains meanwhile. An output is left out if a copy is reported bad, if its holders have changed,
or if a repair may be about to count the copy that would go.

**What was considered.** Removing just the spares empties the node that has room, and leaves the full ones full. Relieving one
full node for a whole batch leaves the second one full, so the choice is made for each output.

**Test.** `tests/core/outputs/test_spares.py`, which failed without the fix. It also spoils each of the copies that would stay, and takes a
node away during the reading.

**Rerun.** The script holds, with its trigger and without. The areas end at 62% each.

**Cost.** The listings, and two reads for each copy that is freed. Spares stay while there is room, as before.
