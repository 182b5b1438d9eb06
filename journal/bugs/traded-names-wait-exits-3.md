# `wait` exited with 3 while two tasks of a redo were trading names

**Found** by a model tester, on real processes. Seconds later all was delivered unattended. e457525 has it too.

**Cause.** A refused output was not tried again when another delivery freed its path, and until its pause was over the
campaign counted as `held`.

**Fix.** A route notes that old files have gone, which a refused delivery may also bring about. Once its campaign has
ended and nothing else is in hand, it tries the refused outputs again, and only after that do they hold the campaign.

**Test.** `tests/core/outputs/test_replacing_in_steps.py`, `a_redo_is_not_held_while_two_of_its_tasks_trade_their_names`. It fails
without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** One more try of the refused outputs at a campaign's end. Trying after every delivery would be quadratic.
