# A node that was killed while it removed a superseded file left it in the folder under another name

Found by a model tester, on real processes.

**Cause.** A removal first renames the file to `.carousel-*.aside`, to see that it is still the superseded one. That name was random, and noted nowhere.
So the file stayed for good. If a later file had just taken its place, that one was hidden instead.

**Fix.** A removal is noted like a write, with the content that is to go, and the name follows from the note. After a restart the file goes if it has that
content, and otherwise goes back. If its place has been taken again, it is kept aside.

**Test.** `tests/storage/export/test_export_late_writes.py`, `test_a_file_that_a_removal_left_aside_goes_or_goes_back`. It fails without the fix.

**Cost.** One small local write for each removal. Notes are not fsynced, so a power cut, or a node that never returns, can still leave one.
