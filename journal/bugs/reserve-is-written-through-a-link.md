# A link in the place of a folder's reserve made a node append to another file

A model tester found it on real processes. It came with [the reserve](full-destination-cannot-be-collected.md).

**Cause.** The node filled the reserve up by appending to whatever had its name.

**Fix.** A short reserve is unlinked and created anew, in a folder that passes the checks of any path. To open it with `O_NOFOLLOW` would have left hard links.

**Test.** `tests/storage/export/test_folder_doubts.py`, `test_the_reserve_is_written_through_no_link`.

**Cost.** None.
