# One failed read of a node's database made it give up all its outputs

**How it showed.** A model tester found it. One read of `outputs.sqlite` failed with EIO on each node during a fetch. All 600
outputs were `lost`, and each database in `outputs.damaged/` passed SQLite's own check.

**Cause.** SQLite reports EIO as `SQLITE_CORRUPT`. The node believed the first such report, and never opened that file again.

**Fix.** At such a report the node leaves the cluster and examines the database with nothing else open (`storage/salvage.py`). If
it is sound, the node starts again with it. If the file cannot be read, the node waits, for up to ten minutes, and is `away`
meanwhile, so its copies are not counted on. It is damaged only if it fails the check both before and after the disk has given
every byte of it.

Even that verdict now loses only what cannot be read. The folder is set aside, and each row that can be reached is taken over,
with its file. A damaged page is stepped over by doubling the distance and then bisecting back, since attempt numbers have wide
gaps. Whatever interrupts that, the next start goes on. A folder that an earlier release set aside is salvaged too.

**Test.** In `tests/core/outputs/test_doubts.py`, `a_database_that_fails_to_be_read_for_a_while_is_kept` and
`a_zeroed_sector_on_each_holder_loses_no_output_that_one_can_read`. The tester's script now holds, with its trigger and without.

**Cost.** The node, with its buffer, is away while its database is checked. The salvage asks for one row at a time, and small
outputs take their room twice until the old folder is removed.

**On the way.** Checking on a second connection while the node ran looked cheaper. But closing a plain descriptor of the file
drops SQLite's locks, and the copies would have counted as good meanwhile.

**Later: reads that fail now and then.** Another model tester had one read in 500 fail for 20 s, while the other holder's disk was
lost. The check makes thousands of small reads, and so failed twice. The test of the disk makes a few large ones, and passed. The
salvage then stepped over each row at its first failed read: 66 of 600 outputs were lost. It now asks six times for a row, or for a
file's size (`storage/test_salvage.py`). The errors were injected above the page cache, which stands for a database that is not
cached. A real bad sector is now read six times as often. A spell that covers six tries in a row, and is over when the salvage
ends, would still leave rows behind. They stay in `outputs.damaged/`, and a start without its file `salvaged` looks there again.

**Then the contract was changed.** Each patch had tried to decide that a read had failed for good, which cannot be observed. Nothing decides
that now, and the six tries and the file `salvaged` are gone. A folder has a list of *gaps*, the attempt numbers that may still be in it. A number
leaves that list only when its output has been taken over, or a read has succeeded and shown that there is no such row. A start goes through the gaps until
they stop shrinking. The running node goes on, every 30 s at most and for a twentieth of its time, and tells the leader of each find.

Reading the whole folder again each time needs no list. It was not built, because it would bring back every small output that has been removed since.
Folders that were marked as salvaged are read once more.

A model ran the tester's script again, and a harsher one in which all of SQLite's reads from the 40th on fail for 20 s. The database was set aside
in both, and all 600 outputs could be fetched afterwards. During such a spell an output with no other copy is still reported as `lost`, until it is found.
