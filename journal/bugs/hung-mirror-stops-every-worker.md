# All workers waited for a mirror on a disk that hung

A model tester showed this on real processes.

**Cause.** The node sent signs of life without limit, and a reader looked for silence only before it began.

**Fix.** Readers leave a silent holder, and the leader withdraws the mirror. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/storage/test_mirrors.py::test_a_reader_leaves_a_mirror_that_never_comes`.
