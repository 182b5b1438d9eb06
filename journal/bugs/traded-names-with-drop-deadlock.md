# A redo with `drop` stopped for good, when its first tasks took names that its later ones had

A model tester found it while attacking the fixes; e457525 did not have it. It stood at 53 of 80.

**Cause.** Those outputs are refused until the later tasks have removed their old files. They counted as the backlog of [a dead destination](r22-dead-destination-halts-all.md), which kept the later tasks from starting.
**Fix.** The refused outputs of a redo that replaces files do not count. **Cost.** Such a redo could then [fill the output area](refused-redo-fills-the-area.md).

**Test.** `tests/core/outputs/test_delivery_of_owed_outputs.py`, `test_a_redo_goes_on_while_its_outputs_wait_for_names_that_its_later_tasks_have`, which failed before. The tester's script now holds, with its trigger and without.
