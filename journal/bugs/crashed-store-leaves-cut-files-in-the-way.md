# A cut-off file that a killed rclone left held its campaign

A model tester found it on real processes. The alarm called it other content, though its path had `{output_id}`.

**Cause.** A node took whatever was at a path for a finished file.

**Fix.** At a store that ignores conditions, a path with the output's id counts as free while it holds only the start of the file. The upload then completes it.

**What was weighed, and wrong guesses.** To delete the cut file first is simpler, but a paused node's delete could come after the other holder's delivery.

**Test.** `tests/storage/export/test_bucket_in_place.py`, `test_only_an_outputs_own_cut_off_file_is_completed`.

**Cost.** A file that is there already is read twice at such a store. At a plain path a cut-off file is still in the way, since it could be another's.
