# A read error that passed made storage nodes delete whole outputs, even their last copies

**How it showed.** A model tester found it. Reads of output files failed with EIO for 6 s, and no byte was harmed. During a repair
that lost 7 to 9 of 20 outputs. On a disk that all nodes shared, one `outputs --fetch` lost 19 or 20.

**Cause.** A node took EIO for corruption, looked once more microseconds later, and unlinked the file. It cannot know whether
another copy exists.

**Fix.** A node removes no output by its own judgement. It reports a copy that it cannot read, or that fails its checksum, and
keeps it. It reads its bad copies again, after 1 s and then up to every 30 s. One that is good again is announced
(`OutputsFound`), and the leader counts it after a check of its own. One that stays bad is reported again, and the leader has it
collected once two other copies are known and the node has no order to copy whose answer could bring it back. So a last, rotten
copy also stays for a person to rescue. A repair may replace a bad copy in place, and takes over its room.

**Test.** In `tests/core/outputs/test_doubts.py`, `a_read_error_that_passes_loses_no_copy` and
`a_bad_copy_goes_once_two_others_are_known_and_the_last_one_never`. The tester's script now holds, with its trigger and without.

**Cost.** A bad copy keeps its room until its output is repaired, and a node keeps the key of each in memory. An output whose last copy
has a bad sector counts as degraded for ten minutes before it is called lost. One new message.

**On the way.** Our first fix struck both copies out, and counted them again a few seconds after the errors ended. No byte was lost, but
the script's second form still failed: the outputs were `lost` meanwhile, and a fetch passed them over. So the leader now leaves a
*last* copy in the catalog while it has given nothing but read errors for under ten minutes, and its output is degraded.

We also first meant never to remove a bad copy. But the rows of files that had vanished would then count against the area for good.

**The same mistake in the buffer.** Staged copies were removed at the first read error too, which cost a recall. In a run of ours, 6 s of
EIO removed 6 of 6 claimed copies. A node now answers that it cannot read the copy just now, and gives it up only if it still cannot after
30 s. The same run then kept all 6, and with errors for 60 s they were recalled and the campaign ended. Tasks on a file with a bad sector
wait 30 s longer. `tests/storage/test_readers.py` shows it.
