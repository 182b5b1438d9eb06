# A single coordinator knew that its log was damaged, and went on acknowledging entries

Found by a model tester, on real processes.

**How it showed.** `backup` failed on a rotten sector. A campaign was then accepted and done, and was gone after a restart.

**Cause.** The error went to the caller of `backup` alone, and nothing else ever read the log.

**Fix.** The coordinator keeps the entries since its checkpoint in memory. Any reading that finds the files short of them writes them anew, and if that fails the term ends. It reads the log from the disk every 10 minutes, at a backup, and as it stops.
A checkpoint would mend it too, but can take minutes, during which commits would have to wait or be at risk.

**Tests.** `test_damage_is_mended_from_memory` and the next in `tests/consensus/test_segments.py`. The script holds, with its trigger and without.

**Cost.** Up to about 50 MB of memory, and that reading.
