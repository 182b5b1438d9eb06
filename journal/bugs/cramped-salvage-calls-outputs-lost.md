# Outputs that a salvage had no room for were called lost

Found by a model, by reading [the fix that stops a salvage at a full disk](repairs-fill-the-disk-and-node-cannot-start.md).

**How it showed.** A damaged database's small outputs are copied into a new one on the same disk. If that filled up, last copies among the rest were `lost`, whole as they were. A drain of that node could end too.

**Cause.** The node listed only what it had taken over, and the leader took that listing for a whole search. The same went for a full output area, a disk that took no writes, and large files with no row.

**Fix.** A node says that it is `salvaging` while anything but damage keeps an output back. It does not count as searched meanwhile, so the outputs are `out_of_reach`, and the alarm names the node and asks for room. It is not `drained` either.

**A trap.** Files with no row count only once they have been listed again. The end of a salvage is told at once, so the older listing must stop counting first.

**Not chosen.** To serve outputs from the damaged database would need no room, but every reader, the scrub and the collector would have to know two databases.
Read errors still do not put the verdict off: SQLite reports them as damage, so no output beside a damaged database would ever be lost.

**Test.** `test_last_copies_that_cannot_be_taken_over_yet_are_not_called_lost` in `tests/storage/test_salvage.py`, on real nodes. All three cases fail without the fix.

**Cost.** One field in `OutputSpace`. An output that is truly gone stays `out_of_reach` until the salvage ends or its folder is removed.
