# Closing an open campaign whose step was far behind ended the leader

**How it showed.** A model tester found it. It died of an `IndexError`.

**Cause.** The former's column of seen outputs grew only when it took some in.

**Fix.** It is grown where it is read.

**Test.** In `tests/core/steps/test_feeder.py`, `an_open_parent_may_be_closed_while_its_step_is_far_behind`.
The tester's script holds, with its trigger and without.

**Cost.** None.

**On the way.** The first test passed without the fix: its step had no part-filled group.
