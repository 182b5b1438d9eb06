# `NUMBER.lost` did not help if the lost manifest was the last

A model tester found it on real processes. `--since 0` failed for ever.

**Cause.** The leader took an empty page below its last number for a loss, and the node did not tell of the mark.

**Fix.** The answer names the manifests that were declared lost.

**Test.** `tests/storage/export/test_folder.py`, `test_the_last_manifest_may_be_declared_lost`.

**Cost.** None.
