# A second scan made outdated outputs good again

**Found** by a model tester, on real processes. A file with no checksum was written anew at its old size. One scan met it half written, and raised the alarm. The next ended the alarm, and `wait` exited with 0.

**Cause.** An equal size passed for the old content.

**Fix.** `OutdatedOutputs.note_scan` ends a change only for a file whose entry has a checksum. Any other stays changed until `inventory correct --rewritten`.

**Cost.** A site that shows a wrong size just once looks the same, and now needs that command too. A test of `tests/cli/test_inventory_changed_files.py` required the old behaviour, and now requires this.

**Test.** `tests/core/outputs/test_review.py`, `a_later_scan_ends_a_change_only_if_the_file_has_a_checksum`.
