# Taking up a cancelled redo of `NAME.shared` superseded every good output of the step

Found by a model tester, on real processes.

**How it showed.** The copy had only been deleted. The first redo left the six outputs alone, and the second superseded them.

**Cause.** `only_gone` needed a committed task, and the cancelled redo had left none.

**Fix.** It asks whether the copy is [lacking](same-redo-leaves-cancelled-tasks.md), and whether the file was corrected since the last copy that was made. Without the second test, a correction between the two redos would have left old outputs standing.

**Test.** `test_a_cancelled_copying_is_taken_up_with_no_harm_to_good_outputs`, in `tests/core/steps/test_cascade_lacking.py`.

**Cost.** None.
