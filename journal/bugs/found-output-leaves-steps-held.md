# When a lost output turned up, its steps stayed held

Found by a model tester, on real processes.

**How it showed.** Nodes started once without their output folders, which were then put back. A plain step stayed held, and one with `with_raw` was `running` for ever, with four files staged.

**Cause.** Steps were not told of the record that takes a loss back.

**Fix.** `Production._moved` has the held tasks that read those outputs looked at again. A full search at each such record was not built, since every repair makes one.

**Test.** `test_a_step_goes_on_when_its_lost_input_turns_up`, in `tests/core/steps/test_cascade_lacking.py`.

**Cost.** None.
