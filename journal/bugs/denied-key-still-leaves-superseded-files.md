# A store that denied a node for a moment still left superseded files for good

**Open.** It is fixed unless a key without `ListBucket` is denied the old paths alone.

A model tester found it on real processes, with MinIO behind a front that answered as S3 does for such a key.

**How it showed.** After 3 s of `AccessDenied` in a replacing redo, some 50 of 400 superseded files stayed. `wait` exited with 0.

**Cause.** Without `ListBucket`, S3 answers `AccessDenied` for a key that it lacks. [The earlier fix](refused-key-leaves-superseded-files.md) had to take that for absence, and nothing checked it.

**Fix.** A file is gone if the store says that it has deleted it. For any other, the store must first show an object that it has, and the file is then looked for again. That object is the
node's latest file, or else the test object. The search for a lost output after a restore does the same.

**Rejected.** One read of a known object after the removals, as the tester suggested: trouble that ends just before it would pass. The test object for each output: Google allows one write a second to a name.

**What is left.** A policy that denies the old paths and allows the new gives the very answers of a bucket that lacks the old files. `ListBucket` tells them apart. And two spells of trouble could meet the two looks, and miss the read between them.

**Cost.** Nothing where the old files are found. For an output with any that is not, one more request, and two for each such file.

**Tests.** In `tests/storage/export/test_bucket_doubts.py`, `test_trouble_of_any_length_does_not_pass_for_a_removal` and `test_trouble_does_not_pass_for_the_loss_of_an_output` fail without the fix. `test_a_denial_of_the_old_path_alone_does_not_pass_for_a_removal` is expected to fail. The script and its control hold.

**Cured** since, by [writing each path once](../write-once.md). The code and the tests named above are gone.
