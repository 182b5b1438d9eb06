# An inventory that was cut inside its last number was taken in

It was in the project's own records, and a model tester showed it on real processes. 1000 was read as 100.

**Cause.** A last line needs no end. **Fix.** One without an end is refused if its last cell also *looks* cut: a size or place with fewer digits than another row's, or the beginning of another row's dataset or cartridge.
Refusing every such file would have broken each that is written with `"\n".join`. **Left.** A cut at a line's end cannot be seen in any text format. **Cost.** Some whole files need a line end added, as the message says.

**Test.** `tests/inputs/test_tables.py`, `test_a_last_line_that_looks_cut_is_refused_until_it_is_ended`, which fails on e457525. The tester's script now holds, with its trigger and without.

**Later.** A last dataset that no other row has is refused too, and a cut at a line's end is a stated assumption: see [inventories-that-ask](../inventories-that-ask.md).
