# `amend REDO --no-intermediate` was accepted, and the redo's outputs were deleted

**How it showed.** A model tester found it. The answer was "intermediate set to false".

**Cause.** The removal read the root's setting alone.

**Fix.** An output is intermediate only if both its own campaign and the root say so. `--intermediate` for a redo
whose root is not is refused.

**Test.** In `tests/core/steps/test_removals.py`, `a_redo_that_is_told_to_keep_its_outputs_keeps_them`,
`a_redo_cannot_be_intermediate_unless_its_root_is`. The tester's script holds, with its trigger and without.

**Cost.** None.
