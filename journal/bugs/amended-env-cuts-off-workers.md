# Amendments added up to an environment that no link could carry

A model tester found it on real processes. Two variables of 35 MB cut the workers off at each dispatch, and a healthy
campaign beside them committed nothing.

**Cause.** Nothing bounded a command, nor the merged settings.

**Fix.** Both are held to 1 MiB. Settings that are larger already may still shrink, so the owner can remove the
variable.

**Test.** `tests/coordinator/test_bounds.py`, `test_commands_cannot_swell_a_campaign`. It fails on e457525. The tester's
script now holds, with its trigger and without.

**Cost.** None. A campaign that was stored with such settings has [a fix of its own](large-orders-cut-off-worker.md).
