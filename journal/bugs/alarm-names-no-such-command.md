# An alarm advised `carousel node undrain`, which is no command

A model tester found it on real processes. It exits 2.

**Cause.** The API's verb was used for the command's.

**Fix.** It says `carousel node drain NAME --undo`.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_the_cure_for_a_drained_node_is_a_command`. It fails without the fix.
Two tests in `test_room.py` had the wrong words too. The tester's script now holds, with its trigger and without.

**Cost.** None.
