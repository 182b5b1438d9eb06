# A step's finished trial made a redo of one task supersede a whole group

**Found** by a model tester, on real processes. The trial ran again, needed its other inputs from tape, and so
took the real step's outputs with them.

**Cause.** A redo treated a sample as any step.

**Fix.** A sample that has ended runs nothing again, like a cancelled step. Its outputs are superseded with
their inputs, and never keep a redo from going ahead.

**Test.** `tests/core/campaigns/test_reach.py`, `test_a_finished_trial_of_a_step_does_not_widen_a_redo`. It
fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** A step's finished sample cannot itself be redone: submit another.

**On the way.** Letting a finished sample be cancelled would have left the owner to remember it, and would
have met the new refusal for a cancelled step's sound outputs.
