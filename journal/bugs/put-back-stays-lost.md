# A file that was put back at its destination stayed lost

Found by a model tester, on real processes.

**How it showed.** `resume` called an output lost whose file the owner had moved on. The owner put it back, as the manual said, and only a new leader found it.

**Cause.** A route looks for each lost output once, and nothing made it forget that it had.

**Fix.** `retry` does, and says how many will be looked for.

**Test.** `tests/coordinator/test_superseding_restored.py`, `retry_finds_a_file_that_has_been_put_back`, on a real cluster.

**Cost.** Each `retry` of a whole campaign has the destination asked once more for its lost outputs.
