# A cut-off file that a killed rclone left held its campaign

A model tester found it on real processes. The alarm called it other content, though its path had `{output_id}`.

**Cause.** A node took whatever was at a path for a finished file.

**Fix.** At a store that ignores conditions, a path with the output's id counts as free while it holds only the start of the file. The upload then completes it.

**What was weighed, and wrong guesses.** To delete the cut file first is simpler, but a paused node's delete could come after the other holder's delivery.

**Test.** `tests/storage/export/test_bucket_in_place.py`, `test_only_an_outputs_own_cut_off_file_is_completed`.

**Cost.** A file that is there already is read twice at such a store.

**At a plain path** the start of a file could be another's whole file. So just before it completes an upload to a free path, a node writes an empty object that is named after the path and the checksum, and removes it afterwards. Only with that sign is the file completed.
The node's own note would not do: the tidy forgets it, and the other holder never had it. That costs three more calls a file, at such a store and path only. `test_a_file_that_the_stores_crash_cut_at_a_plain_path_is_completed`.
