# A restore deletes the staged files, though they are claimed

**Fixed.** [Each copy now carries its edition](../editions-of-copies.md), which ends the bound below. Before that, nodes remembered which files each correction and restore had changed ([the design](../restores-and-rosters.md)).

**Backups of another branch** were fixed last. The catalog and the node each list the changes that led to their edition. The last edition in both lists is where they parted, and only the files
that either has changed since are void. `test_unchanged_files_outlast_the_restore_of_a_correction_that_was_undone` failed before, and the random histories beside it still find no copy that passes for other bytes.

**Corrections in over 64 places** stay open, with a test that is expected to fail. The lists go to every node with each share, so they must be bounded, and any bound has a correction that passes it.
Nothing else was built. A node that kept the edition of each copy, and deleted void ones before it acknowledged an edition, might need no list.

What follows is the earlier state.

**Was open.** It is fixed only for a restore that loses nothing.

Found by a model tester, on real processes: 37 of 37 files went, after `restore` had said that nothing was lost.

**Cause.** A copy is known by its own number, and its file's id and size. The lost entries may have given that id to another file, or
corrected the file, so every restore made all copies void.

**Fix.** If the witnesses vouch that the backup has the log's last entry, the restore's entry says so, and the copies stay, as
at a failover. That is the usual case with `backup --from-disk` of the last disk of three. Otherwise `restore` now says that they go.

**Why the others are not kept.**

- A copy that is older than the backup has the bytes that the restored catalog means. But a lost `inventory correct` may have condemned just those
  bytes, on a node that was away. Tasks would commit on them, where a new read fails its checksum or brings the right ones.
- The log does not say which copies are older than the backup: reads are not recorded, and their numbers only now and then.
- The inventory need not have checksums, and equal sizes prove nothing.
- A single coordinator's witnesses cannot vouch for its last entry.

A second read costs at most one buffer of tape, and a wrong input is a wrong answer.

**Test.** `tests/core/recall/test_sharing_restored.py`, `test_claimed_files_outlast_a_restore`. Its first case failed without the fix, and
the second is expected to fail. `tests/consensus/test_backup.py` checks the entry.

**Rerun.** The script, whose backup lacks nothing, holds with its trigger and without.

**Cost.** A stored field.

## A second look at the 64 places

Nothing was built. Lists with no bound would be exact, but a node's greeting carries them, and one that passes the size of a message keeps the node out for good.
Sparing the copies that are older than the forgotten correction does little, since the window moves on within a day. A higher bound only moves the case.
An exact cure needs each copy to carry its file's version, on the node's disk and in its listings. The harm stays at most one buffer of tape, read twice.

## From 64 places to 4,096

The lists allowed 64 changes of 64 spans each, and a site has few changes. One correction of a few hundred scattered files could therefore void most of the buffer, while nearly all of that room was unused.
The latest changes now share 4,096 spans, and each earlier one keeps its 64. A node's voids are no longer joined again, and a listing is checked against them by bisection.
At worst the list that goes with a share is twice as long as before. `test_unchanged_files_outlast_a_restore_that_forgets_scattered_corrections` failed for 65 places and for 4,000, and is expected to fail for 4,200.

Two exact cures were weighed. To mark the copies of corrected files by their numbers would keep the old bytes on a node that had yet to delete them.
To refuse a correction past the bound would in time refuse all, since any backup may yet be restored.
