# A node refused copies for which its share and its disk had room

A model found it in the records of [a run with files of 2 GB](../files-on-their-way.md). Nodes with a share of 9 GB on a disk of 11.8 refused 2.2 GB while they held 5.7 to 6.4.
The drive had read each such file, and had to go back for it. Nothing was lost.

**Cause.** A node takes its disk's room to be what is free, and what its whole copies take. So the part of an arriving copy that was written counted as a stranger's, though the copy was booked in full too.

**Fix.** The node adds the blocks of its arriving copies. It looks before and after it asks what is free, and takes the less.

**Test.** `tests/storage/test_outputs_full_disks.py`, `test_what_has_come_of_a_copy_takes_the_disks_room_only_once`.
