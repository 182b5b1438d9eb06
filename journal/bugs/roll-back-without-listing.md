# A late replacement overwrote a roll-back if the key could not list uploads

Found by a model tester, on real processes with MinIO and a key that had just the manual's four rights.

**How it showed.** A node was paused as it completed a replacement. A later redo delivered the earlier bytes again and dropped them. The request then landed, on the only copy, with no alarm.

**Cause.** Equal bytes have equal tags, so only [aborting the upload](late-removal.md) stops it. That takes a listing, and a listing that failed was passed over. The earlier test had the root key.

**Fix.** If a file has the bytes of a superseded one that a later superseded output changed, a failed listing fails its delivery. The output is kept, and an alarm names the right. Other redos need no more than before.

**Weighed.** Asking the right of every redo would stop sound ones. Keeping each upload's id in an object would need no right, but has races of its own.

**Open** at a store that honours conditions and answers a listing of uploads with 501. None is known.
`a_roll_back_that_counts_as_delivered_outlasts_a_late_replacement` makes that answer up, on MinIO, and is expected to fail there.

**Test.** `test_only_a_roll_back_waits_for_the_right_to_list_uploads` in `tests/storage/export/test_leases.py` fails without it. The tester's script waits for the roll-back to end, which it now does only in the control, with the right.
With that wait cut short, it showed the alarm, and the output still in the buffer.

**Cost.** A roll-back on S3 needs `ListBucketMultipartUploads`, which is an upgrade step.

**Cured** since, by [writing each path once](../write-once.md). The code and the tests named above are gone.
