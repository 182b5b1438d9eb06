# A step's remainder left out its lost outputs

**How it showed.** A model tester found it. The remainder was empty.

**Cause.** It went by the tasks' states alone.

**Fix.** A lost output of that step has not got through it.

**Test.** In `tests/coordinator/test_ledger.py`, `a_steps_remainder_has_what_its_lost_output_stems_from`.
The tester's script holds, with its trigger and without.

**Cost.** None.
