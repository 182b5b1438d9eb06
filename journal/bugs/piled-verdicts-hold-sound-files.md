# Sound files were held after a spell in which a tape site served wrong bytes

**Found** by a model tester, on real processes. The site spoilt every download for 40 polls, and the campaign was paused as the site mended. Then 7 to 9 of 24 tasks were `unreadable`.
Before [the last fix here](corrupt-file-never-held.md) it was 20 of 24.

**Cause.** The leader orders such a file again while the gateway tests the site, so one file collected several open cases. One good download then blamed it for all of them, and the leader counted three bad mounts.

**Fix.** A wrong copy of a file that has an open case is reported as taken back, with no blame. So the end of a spell counts once against a file.

**Test.** `test_one_test_of_the_site_blames_a_file_only_once` failed without the fix. It waited for three open cases, and now waits for three that are open or answered. The tester's script held 0 of 24.

**Cost.** A corrupt file needs three verdicts in turn, so it is staged more often: 13 wrong downloads for each of 60 bad files, where it was 8.
The leader's count does not fade, so three spells that each end on the same file's case would still hold it.
