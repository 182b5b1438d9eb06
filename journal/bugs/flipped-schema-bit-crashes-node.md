# A flipped top bit in the schema of the outputs' database crashed the node at every start

Found by a model tester, on real processes.

**Cause.** SQLite quotes the damaged text in its error. Python fails to decode that, and raises `UnicodeDecodeError` in place of
the `DatabaseError` that every caller takes for a sign of damage.

**Fix.** The connection turns the one into the other, for all its callers. The tape gateway's record names its file in the same case.

**A sibling.** The tester saw that a flip in byte 18 of the header makes SQLite take the file for a later format, and only refuse writes. That
error also comes from a read-only disk, which is no damage, so the node reads the byte itself before it opens the database.

**Test.** `tests/storage/test_output_index.py`. Both cases failed without the fix.

**Rerun.** The script holds, with its trigger and without.

**Cost.** One more Python call for each statement.
