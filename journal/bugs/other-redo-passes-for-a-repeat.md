# A different redo under a used name passed for a repeat

Found by a model tester, on real processes, with the script `claims/other-redo-passes-for-a-repeat.py`.

**How it showed.** After `redo --revision 1 --name fix`, `redo --task 2 --name fix` exited 0 with "fix redoes 4 tasks already", and the bad output stood. It took a campaign with a step.

**Cause.** A step can make a redo take more tasks than it names, so any subset of the old redo's tasks counted as the same request.

**Fix.** Every redo records a digest of the tasks that it named, as a step's did already, and a repeat must match it.

**Test.** `tests/core/campaigns/test_redo_repeats.py`.

**What failed, and wrong guesses.** A redo that 0.4.0 recorded has no digest. If it went by revision, a redo by tasks is now refused under its name. If it went by tasks, nothing tells which of them were named, and the old rule stands.

**Cost.** A new field in `Declared` (format 3).
