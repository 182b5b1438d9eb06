# `--fetch --delete` into a tree of links copied nothing, and deleted

A model tester found it on real processes. It said "all verified".

**Cause.** Reading back followed links, [as in delivery](links-pass-for-delivered-files.md).

**Fix.** A link is in the way, and `--overwrite` replaces it with the file. A folder among the cluster's own files is refused too.

**Test.** `tests/client/test_fetching.py`, `test_a_link_is_no_copy` and `test_nothing_is_fetched_into_a_nodes_data`.

**Cost.** None.
