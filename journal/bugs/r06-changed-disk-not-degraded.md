# Outputs that vanished from a running node's disk went on counting as good

**How it showed.** A model tester found it. The files under `outputs/large` were removed. A minute later nothing was degraded, and
stopping another node left outputs unreadable.

**Cause.** Only the scrub looked, and it rests for ten minutes and reads at 50 MB/s.

**Fix.** A patrol looks for each large output's file, 1,000 rows a second with 5 s between passes, and without pause once it
misses one. So a loss of many files is found within seconds at any size, and a single one within a pass. Each second the node also
checks that its database is still the file that it opened, and starts anew if not, which covers an emptied or swapped disk.

**Test.** In `tests/core/outputs/test_doubts.py`, `files_that_vanish_under_a_running_node_are_missed_within_seconds` and
`a_disk_that_is_emptied_under_a_running_node_is_filled_again`. The tester's script now holds, with its trigger and without.

**Cost.** Up to 5% of the disk's time.

**On the way.** Rot cannot be known without reading, so it still waits for the scrub, a reader or `audit`. We did not use inotify,
which sees nothing of another machine's changes or of a mount.
