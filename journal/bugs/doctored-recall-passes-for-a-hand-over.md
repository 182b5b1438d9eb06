# A doctored second recall passed for a hand-over

**Found by** the full test run, once: `test_a_real_record_passes_and_every_doctored_one_fails` reported that the judge had missed `a_second_recall`.

**Cause.** The test was wrong. It adds two copies of a file to a real record, during the longest run of a task. That run often begins just after the wiped node has come back.
If the file's real copy lay on that node, the judge rightly took both for hand-overs, since a worker may shun such a node for 5 s, and tape had not been read again.
Doctoring every run of two real records, in place of the longest, gave 17 misses. Each had a real copy on that node within those seconds.

**Fix.** The doctor removes the file's real copies first, as the doctors for early deletes do. The judge is unchanged. No run of those records is missed now.
