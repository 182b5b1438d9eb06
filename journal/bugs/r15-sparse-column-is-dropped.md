# A further column of inputs in a task table was missed if a sample of it had no file

It was in the project's own records, and a model tester showed it on real processes. The task ran without its dark frame.

**Cause.** A thousand cells of each column travelled in the upload's metadata. **Fix.** Every distinct text travels, as a column of the upload, and the leader looks all up. **Cost.** A table with a different note in each row is that much larger to upload.

**Test.** `tests/inputs/test_tables.py`, `test_one_input_among_thousands_of_notes_is_found`, which fails on e457525. The tester's script now holds, with its trigger and without.
