# Outputs that wrote the same file to S3 at the same moment were refused

A model tester found it on real processes. The campaign was `held`, and `wait` exited with 3, though nothing was in the way.

**Cause.** A reservation in use was a refusal. **Fix.** A reservation now has the file's SHA-256, and an output with the same content takes it over. If the object is there by then, its content decides.
Looking at the object before reserving, as suggested, would have left a crashed node's reservation in place. It cost nothing.

**Test.** `tests/storage/export/test_export_races.py`, `test_the_same_file_from_two_outputs_at_once_is_no_refusal`, which fails on e457525. The tester's script now holds, with its trigger and without.
