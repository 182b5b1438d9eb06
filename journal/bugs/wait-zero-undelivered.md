# `wait` let a script go on while a cancelled campaign's destination was empty

**How it showed.** A model tester found it. An open campaign was ended with `cancel` while outputs were owed, and
`wait` exited with 0.

**Cause.** The state `cancelled` counted as the end.

**Fix.** The end is decided in [one place](wait-cancelled-undelivered.md), after delivery.

**Test.** In `tests/core/views/test_figures_endings.py`, `a_cancelled_campaign_has_not_ended_while_it_owes_outputs`. The
tester's script holds, with its trigger and without.

**Cost.** None.
