# After one failed `hsi`, a task committed on a leftover copy of a rewritten file

A model tester showed this on real processes. It came from the fixes in `657ace41`.

**Cause.** A listed file was polled with no request, so any copy counted. But a file is listed before its recall.

**Fix.** An entry records that its file has come. Only such a file is polled with no request. [One deleter for each copy](../one-deleter-for-each-copy.md#four-guesses-that-passed-for-facts) has the design.

**Test.** `tests/tape/test_online_files.py::test_a_listed_file_is_ours_only_once_it_has_come`.
