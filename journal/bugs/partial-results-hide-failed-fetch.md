# Partial results silently left out those that could not be fetched

**Found by** a model tester.

**How it showed.** With a full `$TMPDIR`, 8 of 20 committed results came back with no error.

**Cause.** The count of fetched results was checked only without `partial`.

**Fix.** Every committed result is due, but for those that are deleted or known to be lost. Any other that is missing raises `Incomplete`.

**Test.** In tests/client/test_mapping.py, `test_partial_results_leave_out_none_that_exists`. The tester's script does not catch that error, though its report asks for it, so the test stands for the script.

**What failed, and wrong guesses.** Nothing else was tried.

**Cost.** None.
