# Closures that share a `nonlocal` got separate copies in a task

Found by a model tester, on real processes. 0.4.0 has it too.

**How it showed.** `add, take = accumulator()` gave 125,417 by hand, and 0 when mapped, with no error.

**Cause.** cloudpickle gives each function new cells.

**Fix.** Functions that share a cell get the same new one.

**Test.** A case of `test_what_refers_to_each_other_is_put_together_as_it_was`.
