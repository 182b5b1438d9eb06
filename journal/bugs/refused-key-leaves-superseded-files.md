# A store that refused the nodes' key for a moment kept superseded files for good

Found by a model tester, on MinIO.

**How it showed.** The store answered 403 for 3 s during a redo with `replace_superseded`. Old files stayed, `wait` exited with 0, and there was no alarm.

**Cause.** A 403 or 400 to a HEAD counted as "absent", since S3 hides missing keys from those who may not list, and the write that followed would get the real
cause. No write follows the look for a removal, nor the look for a lost output.

**Fix.** A GET decides whether a file is absent, since its answer has a code. `AccessDenied` means absent only in a bucket that gave that answer for the node's own
test object, just after its removal. Elsewhere it holds that one output back, and any other error is an outage.

**Test.** `tests/storage/export/test_s3_refusals.py`, which fails without the fix. The tester's script holds, with its trigger and without.

**Cost.** One more GET for each old file that is already gone. Without the right to list, a policy that denies reading for a moment still looks like an absent file: the answers are the same.
