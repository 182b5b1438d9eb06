# `scan` said nothing of empty folders

Found by a model tester, on real processes.

**How it showed.** dCache shows a folder that it cannot list as empty. `scan` gave only the count of files.

**Cause.** Nothing counted them.

**Fix.** The message counts them. A scan cannot know more.

**Test.** `test_empty_folders_are_counted` in tests/tape/test_scan_faults.py.
