# Each merge of the ledger took 2 GB more than the one before

A model tester found it on real processes. Outputs listed 1 MB of names each, and the third merge took 6 GB.

**Cause.** A segment counted as small by its commits alone, so the merged one was merged again. Failures did not count
at all.

**Fix.** A segment keeps the bytes that its rows took in the log, and is small only under 8 MiB. So a merge takes in 256
MiB at most. Segments of an earlier release have no size, and are never merged: at most 32 are small. After a merge has
failed, the next checkpoint goes without one.

**Test.** `tests/coordinator/test_troubles.py`, `test_a_merge_of_segments_is_bounded_by_bytes` and
`test_checkpoints_go_on_without_a_merge_that_fails`. It fails on e457525. The tester's script now holds. Its control was
not run again.

**Cost.** A stored field, and more segments where rows are large.

**On the way.** The files' own sizes would not do, since names compress a hundredfold.
