# An empty folder that the nodes might not make stopped all delivery

Found by a model tester, on real processes.

**How it showed.** They could write only to subfolders, and each output had a left-over `tmp/`. 0.4.0 delivered those.

**Cause.** Once empty folders were delivered, a denial of one was an outage.

**Fix.** Such a folder is only in the manifests.

**Test.** `tests/storage/export/test_folder_doubts.py`, `test_an_empty_folder_that_may_not_be_made_holds_up_no_file`.
