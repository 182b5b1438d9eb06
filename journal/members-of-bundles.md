# Members of bundles

Centres tell users to store small files in tar files. 0.5.0 could name only the tar.

## The design

A member is not a file of the catalog. The catalog has a row for each file, and 100 million members would have grown every coordinator.

- The index is a few Parquet files among the coordinators' blobs. It has the bundle, the name, the offset, the size and a checksum. `inventory index` makes it with an ordinary campaign, and `--zstash` converts an existing index.
- `inputs.members` is resolved at submission to an ordinary task table. The table's input is the bundle, and a hidden column lists the task's members. So claims, releases, redo and failover know nothing of members.
- The coordinator expands that column when it hands the task out. The worker asks the storage node for those ranges, and checks each member's checksum.

The index gives only a place to look. A bundle that has changed since it was indexed fails the member's checksum, so it cannot give wrong bytes.

## What went wrong

- The first listing of a bundle was cut to the number of files in the archive, since the code that pages the inventory counted rows by files. A test with more members than bundles caught it.
- We guessed 50 bytes of index for a member, and wrote that in the manual before measuring. It is about 74.

## Figures

| what | result |
| --- | --- |
| members of 0.5 MB, 32 to a task, on 32 quiet cores (`bench/members.py`) | 3,100 to 3,500 a second over 100 bundles, in six runs. **The target of 5,000 is missed.** We guessed that a cap of 9 GB held it back, but 24 GB gave the same |
| indexing | 3,600 to 5,700 members a second |
| the leader's anonymous memory, before and after 20 million members | 142 MB and 138 MB. 100 million were not tried |
| one `ls` among 20 million members | 2.2 s |

A real zstash archive was read by hand, with a hard link, a long name and an update.

## Left out

- A remainder, `with_raw`, an open campaign and `bytes_per_task` are refused with `inputs.members`.
- A bundle that 64 or more tasks claim is mirrored whole, though each task reads a little of it.
