# Rows above a header were taken for a title if they had another number of cells

A model tester found it on real processes. One task was missing, and another ran with only some of its inputs.

**Cause.** Only a line of the header's width counted as data. **Fix.** So does one that has a word in each required column (and a number for a size), or a name under the same top folder as those below.
The suggested rule, any text in each required column, would have refused ordinary titles with two commas, which the manual allows.

**Left.** It is still a judgement: rows of bare names with spaces, and of another width, pass for a title. **Cost.** A title such as `Exported,2027-01-04` above a task table is now refused.

**Test.** `tests/inputs/test_tables.py`, `test_rows_of_another_width_above_the_header_are_refused`, which fails on e457525. The tester's script now holds, with its trigger and without.

**Later.** Any line that has the cells of a row is now refused: see [inventories-that-ask](../inventories-that-ask.md).
