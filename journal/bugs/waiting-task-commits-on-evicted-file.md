# A task that changed runner while it waited committed on a stub's zeros

A model tester showed this on real processes.

**Cause.** The new runner took a new stamp, and no sum. It did the same for cached files.

**Fix.** The old runner hands its stamps over. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/worker/test_cached_inputs.py::test_a_change_between_two_runners_voids_the_attempt`.
