# At an object store, outputs whose own paths were denied kept sound ones out

Found by a model tester, on MinIO. 0.2.0 has it too.

**How it showed.** Writes were denied under a prefix where 600 of 1,200 outputs went. 448 of the 600 others were undelivered 90 s after the last commit.

**Cause.** [An order went on past a denial](closed-subfolder-starves-others.md) only in a folder. A store's 403 ended it, so a node got past some four denied outputs for each pause.

**Fix.** `AccessDenied` from S3 or Google, and a 403 from Azure, fail that output alone. They still raise the alarm of an outage, and are tried again.

**Tests.** `test_a_denied_prefix_holds_up_no_other_output_of_the_order`, in `tests/storage/export/test_bucket_doubts.py`, failed without the fix. Azure's stand-in cannot delete, so the test after it checks only the kind of error.
The script holds, with none left after 13 s, and so does its control.

**Cost.** Where every output's path is denied, but not the test object's, each try fails for up to 200 outputs, and not four.
