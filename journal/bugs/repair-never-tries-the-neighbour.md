# A repair gave its order to the same failing node for ever, and outputs stayed on one disk

Found by a model tester, on real processes.

**How it showed.** A node was lost, and the other node of its rack could not reach the source, or had no room for one more output. After 75 s, 9 to 18 of 20 outputs had one copy, beside an empty neighbour. The alarm said only "copying has failed".

**Cause.** `Repair._targets` went by the leader's own view of the nodes. Failures were only counted.

**Fix.** The leader remembers which target last failed with which source. Such a target comes after all others, and the failed ones take turns. So the neighbour gets the copy, which is moved on once the other rack takes it.
The node's answer carries the cause. The alarms name it and both nodes, `outputs_unspread` too, which said "are being moved apart" however often that failed.

**Not chosen.** To forget a failure after some time. Orders can hang for minutes each, so the first could be forgotten before the neighbour's turn.

**Test.** `test_a_neighbour_takes_the_copies_that_the_other_rack_cannot` in `tests/core/outputs/test_repair.py`.

**Cost.** A passing failure can have an output copied twice. `OutputsCopied` has one more field.
