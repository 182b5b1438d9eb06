# A second scan made outdated outputs good again

**Found** by a model tester, on real processes. A file with no checksum was written anew at its old size. One scan met it half written, and raised the alarm. The next ended the alarm, and `wait` exited with 0.

**Cause.** An equal size passed for the old content.

**Fix.** `OutdatedOutputs.note_scan` ends a change only for a file whose entry has a checksum. Any other stays changed until `inventory correct`. `comparison.sift` does the same if the scan has no checksum, so each scan names the file, and `correct` takes it for written anew.

**Cost.** A site that shows a wrong size just once looks the same, and now needs that command too. A test of `tests/cli/test_inventory_changed_files.py` required the old behaviour, and now requires this.

**Test.** `tests/core/outputs/test_review.py`, `a_later_scan_ends_a_change_only_if_the_file_has_a_checksum`, and `tests/client/test_downloads.py`, `test_a_file_that_a_scan_found_changed_is_named_until_it_is_corrected`.
