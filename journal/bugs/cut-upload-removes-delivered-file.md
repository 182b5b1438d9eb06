# At rclone, a broken upload removed the file that the other holder had delivered

A model tester found it on real processes. A node hung in an upload and was killed later. Up to 3 of 24 dropped outputs then left the store.

**Cause.** A file of up to 8 MiB went in one `PUT`. rclone writes that in place, and removes the path when the body is cut off.

**Fix.** At a store that ignores conditions, every file and manifest is an upload in parts, which rclone keeps aside until it is completed. A node aborts all other uploads of a path before it counts the file there, so a late completion fails.

**What was weighed, and wrong guesses.** An empty file needs one empty part. My first version sent that without reading the node's copy, and so had no Adler-32 for it.

**Test.** `tests/storage/export/test_bucket_in_place.py`, against a real rclone. The tester's script waits for a partial file at its path, and so can no longer set its scene up. The first test asserts that there is none.

**Cost.** Seven requests for a small file there, in place of three. The abort needs the right to list uploads.
