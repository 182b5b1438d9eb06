# `--fetch --delete` took the outputs of a half-finished redo, which it had not fetched

A model tester suspected it from the code, and a test with a real coordinator confirmed it. There is no script.

**How it showed.** Between the two steps of a redo by revision, the delete that follows a fetch took all 3,000 outputs of the withdrawn revision. They had no successors.

**Cause.** The manifest [counts such outputs as superseded already](r11-redo-stops-half-way.md), so a fetch leaves them out. The delete looked for outputs with no successor only if some task's stored state was superseded.

**Fix.** It also looks if any output is withdrawn, or stems from one that is.

**Test.** `test_no_output_of_a_withdrawn_revision_is_listed_as_committed`, in `tests/coordinator/test_superseding.py`, got an assertion that failed without the fix.

**Cost.** None, unless a redo is half done: then a pass over the campaign for each part of the delete.
