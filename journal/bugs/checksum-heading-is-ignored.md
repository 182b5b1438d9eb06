# Checksums under a heading such as `cksum`, or beside an empty `adler32`, were dropped in silence

A model tester saw it with the reader alone. Recalls were then checked by size only.

**Cause.** Unknown columns are ignored, and `cksum` is not close enough to `checksum` to pass for a misspelling. `adler32` hid `checksum` even when empty.
**Fix.** The usual short forms are read as `checksum`. A row with an empty `adler32` and a `checksum` that could be one is refused.
**Cost.** A column `cksum` of another kind, with no column for its type, is now refused or fails its recalls, as one called `checksum` always has.
That made sound files unreadable, so [such a column must now say its kind](cksum-column-taken-for-adler.md).

**Test.** The last two in `tests/inputs/test_inventory_repacks.py`.
