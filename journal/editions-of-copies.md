# Each staged copy carries the edition of its inventory entry

**Problem.** A copy is known by its file's id. A restore can forget a correction, or give an id to another file, so some copies no longer have the bytes that the catalog means.
0.5.0 had each node remember which ids every correction had changed, as at most 4,096 spans. A restore that forgot more scattered corrections deleted claimed files between them.
[The bug's entry](bugs/restore-deletes-claimed-files.md) shows that the bound had been raised once already, and that any bound has a correction that passes it.

**Decision.** A node stores the entry's edition in the copy's name, and lists it. The leader uses a copy only if that edition is the entry's present one.
The edition is the number that each entry had already, its `floor`, which the reads already carried to the tape service. No two histories of a catalog share such a number, so no random tag was needed.

The comparison is made once, where a node's listing enters the core. A copy of another edition becomes a copy of no file, which the core already knew how to delete.
So the leader's table of copies is no larger, and the hot path of a read has one more look-up in a dictionary.

| | 0.5.0 | now |
| --- | --- | --- |
| a restore that forgets 4,200 scattered corrections | deletes files between them | deletes just those |
| random histories of corrections, additions and restores | no wrong copy is valid | a copy is valid if and only if it is right |
| sent with each share | up to 8,192 spans | nothing |
| a copy in a node's memory; in its listing | 26 bytes; 20 | 34; 28 |

## Options

- **Judge by content.** Nodes know each copy's size and Adler-32, so a copy could be checked as a fresh read is. But an inventory need not have checksums, and an id that names another file of the same size would pass.
- **One bit in the copy's number,** for "this entry was corrected". After a restore every new entry would have the bit, so a second restore would void them all.
- **The edition in the leader's rows too.** It costs 8 bytes for each staged copy, and changes every place that builds a row, for no gain.

## Copies from before the upgrade

An old copy's name has no edition. Renaming a million files at the first start was rejected, since it is slow and can fail on a full disk.
The node leaves its old file `sharing` untouched, and reads from it the last edition of the whole inventory that it knew, and the copies that it had been told to void.
An old copy counts if that edition is in the catalog's history. So an upgrade keeps the buffer, and so does a restore that forgets nothing from before the upgrade.

## Wrong guesses

- My first shortcut skipped the comparison for any copy that was on the books. A copy that was arriving during the restore is on the books as one to delete, and was then adopted under its old file. Only ordered copies are skipped now.
- I forgot the third way in: the reads that the tape service still has on order. A test of shares showed it by chance. Reads from before a restore are now taken back.
- I let any restore void the old copies of a node that knew nothing, and thought the case too rare to matter. The checker's scene with many staged files has just such copies, and lost them in a restore that lost nothing. Only a restore that may have lost records voids them now.
- The test of random histories failed for one seed, and I suspected the design. The test took a copy's content from the time of its arrival, and a read can outlive a restore. It now goes by the time of the order, and checks both directions.

## What a model tester tried

It found nothing. On real processes, 36 staged files of 1 kB to 1.5 MB went through two corrections, additions, and restores of three backups, backwards and forwards. Ids were given to other files of the same sizes.
Each restore deleted exactly the copies of entries that it had forgotten. With a node away, some more files were read again.
An upgrade from 0.5.0 after a correction kept 36 of 36 copies. Every output had the bytes that its entry meant, and the audit was clean.
