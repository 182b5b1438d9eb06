# A failing file was turned to a library that was out

Found by a model tester, on real processes.

**How it showed.** It was never tried in its own library again, and had no alarm.

**Cause.** `_reroute` asked only whether the other cartridge was unreadable.

**Fix.** It also asks whether that is held or out. The file then counts as failing, and its copies are tried in turn. A hold undoes detours to its cartridge.

**Test.** `test_a_file_is_not_turned_to_a_copy_that_cannot_be_read` in tests/core/recall/test_media.py.
