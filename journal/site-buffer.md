# The site's own disk as the buffer

## The problem

A site with a disk pool wrote each byte there, again in our buffer, and again in a worker's scratch. That is 2.3 hops, and a second 400 TB to buy.
A prototype that hard-linked the site's files into the buffer halved the CPU. Its rate barely rose, since it left half of the cores idle.

## Who holds the file

| way | verdict |
| --- | --- |
| the tape service keeps every hold until the last commit | It would poll 200,000 holds or more. Not built, though the tape service now does the releases |
| a hard link on the node | It needs the same file system, and changes the archive's `ctime`. The node's `utime` and `truncate` would reach the archive |
| a symbolic link on the node | Those calls follow it. One missed branch, or an older release, would empty an archived file |
| counts of holders in a folder on the site's disk | It needs write access there, and a dead node's mark blocks the release for ever. Not built |
| **a small file with the path: a pin** | Chosen |

A pin has a copy's usual name and states. So the share, the listing, the two-step delete, barriers and restarts are the same code, and the scheduler cannot tell the difference.
`PinBuffer` changes only where the bytes are. A node never opens a site's file for writing.

## Who releases it

### First design: whoever holds the file last

The node ran `release_command` when its pin was deleted, and the gateway did so for a read that failed. `94251a67` is the last commit with that design.
A model that had not written it tried it on real processes, with a folder of stubs and shell scripts as the HSM. Each find is a test in `tests/site/test_site_buffer_faults.py` that fails on that commit.

| find | promise | known to its author |
| --- | --- | --- |
| A release fails, a new campaign claims the file, and another pin is made. The release is then tried again, under the running task | 1 | no |
| A stub passes for the file, if the inventory has no checksum ([bug](bugs/site-disk-released-by-many.md)) | a false checksum | no |
| A recall that cannot be cancelled comes later, outside the cap, and stays for good | 3, 4 | in part |
| A node or a tape service is lost for good, and its files stay online | 4 | yes |
| Files that others had brought online are released | | yes |

All but the second have one cause. A file had several owners, and none of them knew whether the cluster had recalled it, or whether another owner had it.

### Second design: one list, and one releaser

| where to note "we recalled this" | verdict |
| --- | --- |
| on the node, as a pin that is written before the recall | It is lost with the node |
| in the gateway's record | The standby cannot see it |
| in the catalog | It needs a record and a wait for the log before each recall, and a restore forgets it |
| **on the site's disk** | Chosen. It is lost only with the files themselves. The price is write access to one folder |

An entry is a symbolic link, with its numbers in its name. That is one system call and no data block, so an HSM has nothing to archive, and a standby needs only the names. A batch shares one fsync.

The list enforces the cap as a node enforces its share: a recall waits until the listed bytes leave room. The leader's books are unchanged, and lead the list by one release.

Nobody *orders* a release. An order can be lost with a node, a leader or a restore, and each loss would need its own repair. The tape service sends the leader its whole list instead, and the leader marks each file:

| mark | meaning | the tape service |
| --- | --- | --- |
| booked | a copy is ordered, pinned or being deleted, or the leader has not yet heard the nodes | keeps it |
| spare | it is claimed and has no copy, as after a node's loss | keeps it, while the books leave room |
| none | all else | releases it |

The books never pass the cap, and all that is not booked can be released. So a read that is booked always gets its room.
The list is sent once a second, or every 50 ms while a read waits for room, with a further 10 µs for each file. *Computed* for 200,000 files: 5.6 MB every 2 to 3 s.

A new read of a file passes through the process that releases it, so the two cannot cross. Only a second tape service could cross them.
A service therefore recalls and releases only while it hears a leader that calls it on duty. No check can be atomic with the site's command, so a process that freezes in between can still release late. The task then does not commit.

Keeping a spare file had a trap. A file that rots online loses its pin, and with no checksum in the inventory the next pin would take the rotten bytes for the truth. So the list keeps the first sum.

`python -m bench.site_faults` strikes a cluster eight times a seed, with kills, pauses, wiped tape services and evictions.
In seeds 1 to 12 every output was right, the disk ended as it began, and its peak was 80 to 99% of the cap. No seed recalled more files again than the site had evicted.

## No task can write there

Landlock has no rule for modes and times, and could not guard a second mount of the same file system. Its rules for the site's disk are deleted.
A worker either makes the mounts, or finds the disk read-only already, or refuses. `/proc/self/mountinfo` gives every path that leads into the disk.

## Early eviction

Lustre and HPSS leave a stub with the same inode and size, and a read recalls it at once, out of tape order. The only trace in `stat` is the count of blocks.
A compressed or sparse file has few blocks too, so the node asks `poll_command` before it gives a copy up. A worker compares the same test before and after the task.

The node looks when a task asks for the file. Polling all pins would find an eviction sooner, at the cost of 200,000 questions a round.

## Why tasks still need `in_place`

A read-only input [changes the result](bugs/shared-input-writable-once.md) of a command that writes to its input and ignores the error. Where the buffer lies must not change results.
So the site's disk is read-only for every task, and only a campaign with `in_place` is given paths there.

## Speed: 7 GB/s, and the target of 12 is missed

`bench/uneven.py --median-mb 145 --sigma 0.8 --largest-mb 800 --percent 10 --slots 32 --init=--site-buffer --keys in_place=true`, on a quiet 32-core EPYC VM, with TLS, on tmpfs.
Each figure is one run of 8 to 22 s, and the rows are from three machines and three commits. With `--pool`, a plain folder holds 80 to 100 GB under hard-linked names.

| source | scheduler | cap | GB/s | CPU-s a GB | busy cores |
| --- | --- | --- | --- | --- | --- |
| nodes' own buffers, with no `in_place`, for comparison | old | a quarter | 4.1 | 6.6 | 27 |
| the simulated library's disk, 41 GB | old | a quarter | 5.2 | 3.1 | 16 |
| folder, described as drives of 0.29 GB/s | old | a quarter | 5.1 | 3.9 | 20 |
| the same | old | 300 GB | 5.7, 6.9 | 4.0, 2.7 | 23, 19 |
| the same | steering | a quarter | 7.2 | 2.1 | 15 |
| folder, described as drives of 10 GB/s | old | a quarter | 4.7, 7.2 | 3.1, 2.6 | 15, 19 |
| the same, with 64 slots and 8 nodes | old | a quarter | 7.6 | 2.8 | 21 |
| the same, with 32 slots | old | 300 GB | 5.8 | 3.2 | 18 |
| the same | steering | a quarter; 100 GB | 6.9; 7.2 | 2.6 | 18; 19 |

At 2.1 to 2.6 CPU-seconds a GB, 32 cores would allow 12 to 15 GB/s. So the CPU is not the limit. On a loaded machine, 29% of the CPU went to reading files, mostly for their sums, and 19% to SHA-256.

### Why cores are idle: known only in part

In nearly every sample no task is ready, slots are free, and the buffer is under half full. So files are not *staged* fast enough. The workers and the cap are not the limit.

| suspect | finding |
| --- | --- |
| The gateway does not poll before a drive could have read the file. A plain folder was described as 24 drives of 0.29 GB/s | True by the code, and `init --archive` now says 10 GB/s. **That alone gave no gain beyond the noise** |
| The old scheduler keeps an eighth of the free room on order, which is one or two files for each drive | True by the code: 250 mounts for 24 cartridges. **But a cap of 300 GB gave no gain**, nor did the steering |
| The node's sum holds Python's lock | Unlikely: one process summed 6.5 GB/s in 16 threads. Pieces of 4 MB were no faster |
| A file's way from order to staged | On a loaded machine: 0.10 s in the gateway, 0.20 s for the sum, 0.005 s for the pin. Only about four files were on that way at a time |
| The first 3 s of a run reach only 2 GB/s | Not explained. The VM's first touch of its memory is a guess |

With no sum at the node, one run under a load of about 80 gave 4.7 GB/s and 1.6 CPU-s a GB, against 2.9 and 3.6 GB/s and 2.1. That is the next thing to try on a quiet machine. Each reader sums the file anyway, so that sum is needed only to tell a bad recall from a later fault.
