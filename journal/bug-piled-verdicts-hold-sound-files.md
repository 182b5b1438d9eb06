# Sound files are held after a spell in which a tape site served wrong bytes

**Open.** A model tester found it on real processes. The site spoilt every download for 40 polls, and the campaign was paused as the site mended. Then 7 and 8 of 24 tasks were `unreadable`. With no pause, a spell of 100 polls held one task in one run of two.
Before [the last fix here](bug-corrupt-file-never-held.md) it was 20 of 24.

**Cause,** by reading. The leader orders such a file again while the gateway tests the site, so one file collects several open cases. One good download then blames it for all of them, and the leader counts three bad mounts.

**Not tried.** The gateway could keep one open case for each path, and fail the others without blame.

**Test.** `tests/tape/test_wrong_bytes.py`, `test_one_test_of_the_site_blames_a_file_only_once`, is expected to fail: it gets three verdicts.
