# A note of a delivery that gave an I/O error ended the node at every start

A model tester found it on real processes. The error named no file.

**Cause.** Only a missing or torn note was passed over. **Fix.** So is one that cannot be read, written or removed. The second matters on a full disk, where the note had stopped the deliveries that would empty it.
**Cost.** If the node also crashes during that write, a draft may stay until the file is delivered.

**Test.** `tests/storage/export/test_export_races.py`, `test_a_note_that_cannot_be_read_or_written_is_passed_over`, which fails on e457525. The tester's script now holds, with its trigger and without.
