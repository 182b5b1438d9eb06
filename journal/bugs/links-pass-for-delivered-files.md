# Symbolic links counted as delivered files, and the nodes dropped their copies

A model tester found it on real processes. The campaign was moved, with `drop`, into the tree that `--link` had made.

**Cause.** Reading back followed links.

**Fix.** `streams.read_back` gives a sum only for a regular file. A link is in the way.

**Test.** `tests/storage/export/test_export.py`, `test_a_link_to_the_same_bytes_is_not_a_delivered_file`.

**Cost.** None.
