# A linked campaign read itself into a gridlock beside a paused one

A model tester found it at 81d249f5, with a script of this name. It needed 197 kB of the 303 kB that were left, and stopped at 5 of 60 tasks.

**Cause.** The guard grants early reads as if all files outside the line would leave. Its allowance for idle files was never called.

**Fix.** The campaign has a lane as large as its width, which its own early reads must leave free. The dead allowance is deleted. [lanes](../lanes.md) has the design.

**Test.** `tests/core/recall/test_lanes.py`, `test_a_chain_does_not_read_itself_into_a_trap_beside_idle_files`.
