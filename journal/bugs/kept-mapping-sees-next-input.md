# A mapping that a function kept showed the next task's input

A model found it by reading, and showed it with the worker's own functions in one process.

**How it showed.** A function mapped its input, closed the descriptor as C libraries do, and kept the mapping for later calls. The mapping's bytes changed from `AAAA` to `BBBB`, and nothing failed.

**Cause.** A worker writes a new input over a spent input of 4 MiB or more. It ends a function's process if that keeps a file of its task, but looked only at descriptors.
On overlayfs a write lease misses a mapping too, so a private copy of a shared input could pass on while it was still mapped.

**Fix.** The process also ends if `/proc/self/maps` names a file of its task. The cost for each call was not measured, and the fix was not tried on overlayfs.

**Test.** `tests/worker/test_function.py`, `test_an_input_that_stays_mapped_with_no_descriptor_is_noticed`.
