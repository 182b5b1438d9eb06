# An output whose name the store refused kept its redo from being delivered

A model tester found it on real processes with MinIO. It came with the fix for [refused keys](refused-key-leaves-superseded-files.md).

**How it showed.** A name was too long for the store. The owner mended the payload and redid the task with `replace_superseded`. The new file arrived, but the redo stayed `held`, and the alarm said to move a file that did not exist.

**Cause.** The look for the superseded file now made a GET after a HEAD with no cause in it. The store's refusal of the name came back as a refusal of the new output.

**Fix.** No object can have such a name, so the look finds none. That holds for keys of over 1,024 bytes too. It costs nothing.

**Test.** `test_an_old_name_that_no_object_can_have_holds_up_no_redo`, in `tests/storage/export/test_bucket_doubts.py`, fails without the fix. The script and its control hold.
