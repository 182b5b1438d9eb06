# A whole copy that came just before a power cut is removed at the next start

**Open.** The lab's `everything 1` broke `claims` once in 10,281 copies. A file of 70 kB came to a node 0.13 s before a blackout, and was still whole afterwards.
The node removed it as it started, before it had a leader. A task claimed it, so it was read from tape again.

**Likely cause.** A start removes every `.part` file unread. The rename to `.new` is not synced at once, and so had not happened, or was undone. The record has no names of files, so this is not proven.
An expected-to-fail test in `tests/storage/test_buffer.py` shows that case.

**A cure, not yet tried.** Check a `.part` of the full size as a `.new` is checked, if its name has a checksum. The test of restarts forges its partial copy from a whole one, and would have to cut it short.
