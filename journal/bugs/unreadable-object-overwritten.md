# An object that the nodes might not read was overwritten by a large output

A model tester found it on real processes. No alarm rose.

**Cause.** Without the right to list, S3 answers 403 for a missing key, so 403 has to count as absent; the upload then had no condition. **Fix.** That of [the step's old upload](step-redo-overwritten-by-old-upload.md). A key is also no longer deleted
because reading it back gave 403. It cost nothing more.

**Test.** `tests/storage/export/test_export_races.py`, `test_an_object_that_may_not_be_read_is_left_alone`, which fails on e457525. The tester's script now holds, with its trigger and without.
