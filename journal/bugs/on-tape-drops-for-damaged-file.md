# Both good copies were dropped for a file that was damaged while it waited for tape

Found by a model tester, on real processes.

**How it showed.** A file was cut short on the site's disk, archived and evicted. Or its end was zeroed, at a site with no checksums. It was listed with the committed SHA-256, and `wait` exited 0.

**Cause.** A file with a locality was not looked at until it was on tape. Then a 404 passed for a match, and so did an equal size.

**Fix.** `TapeFolder` compares size and checksum in every round, and reads back a file that is still on disk if there is no checksum. Damage is refused, and marked by an empty folder beside the file, so the refusal holds when the site hides the file.

**Test.** `test_damage_is_remembered_once_the_file_is_offline` and `test_with_no_checksums_to_compare_a_file_is_read_back` in tests/storage/export/test_archive.py.

**Cost, and what else was considered.** Two more requests for each file and round, and up to 75 MB of a node's memory for checksums. Not timed. Removing the file and writing it again was rejected: a paused node's late DELETE could take a good file after the drop. A flag in the catalog would be forgotten by a restore. Damage that no round can see [takes a recall](on-tape-damage-before-eviction.md).
