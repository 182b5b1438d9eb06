# The same redo did not take up a cancelled one that was to remake inputs

Found by a model tester, on real processes.

**How it showed.** Under a new name it said "no output to supersede", and so did `--missing-inputs`. The step stayed held.

**Cause.** A redo remade the inputs that were gone. One that a cancelled redo had left undone was not gone, and not coming either.

**Fix.** `claims.lacking` covers both, for redos, for copies of shared files, and for the check of whose outputs a redo touches. That was not enough in three cases. The search now also passes through an earlier step's reopened tasks, and through deferred ones, and a step's `--task` may name such a task.

**Test.** `test_what_a_cancelled_redo_was_to_remake_is_taken_up`, in `tests/core/steps/test_cascade_lacking.py`.

**Cost.** None.
