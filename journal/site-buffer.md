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
A service therefore recalls and releases only while it hears a leader that calls it on duty. That check is not atomic with the site's command, and [was not enough](bugs/stage-outlives-its-entry.md). The commands now run under a permit that a standby revokes.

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

## Speed

`bench/realjob.py /dev/shm/job --tls --in-place --file-mb 200 --busy --site-buffer folder --gb 15 --times 9`, on a 32-core EPYC VM that ran nothing else. Six nodes, 32 slots, a cap of a quarter, and every output checked.
The folder is on tmpfs, and holds 15 GB under nine hard-linked names each. It stands for a site that brings files online at no cost to this machine. The simulated library copies each file to its disk (`library --gb 12 --times 5`).

| source, seed | GB/s with the sum in Python | with the native sum | CPU-s a GB | busy cores |
| --- | --- | --- | --- | --- |
| folder, 10 | 5.5 | **12.8** | 3.8 → 2.1 | 21 → 27 |
| folder, 11 | 6.0 | **13.0** | 2.9 → 2.1 | 17 → 27 |
| simulated library, 12 | 4.7 | **5.6** | 4.2 → 2.4 | 20 → 13 |

### The idle cores were waiting for Python's lock

Earlier runs gave 4.7 to 7.6 GB/s with half of the cores idle, and no task ready. These guesses were tried then, and gained nothing: faster drives in the folder's description, a cap of 300 GB, another scheduler, and 64 slots.

The clue was a column that had not been looked at: 80 to 90% of the cap was *on order*. So the leader had asked for enough, and the files waited at the nodes. Each node passed about 1 GB/s, whatever its 16 threads did.
Twelve nodes in place of six then gave 12.3 GB/s in place of 5.2 to 5.4, so the limit was in each process.

A thread read 256 KiB and summed it, and gave up the interpreter's lock for each of the two. That is 8,000 handovers a GB, each of which may wake a sleeping virtual processor.
The lock had been cleared of suspicion, because one process summed 6.5 GB/s in a test of its own. Such a test gave 6 to 9 GB/s again on a Xeon VM, so it does not show the trouble.
`net/native.sum_more` now reads and sums 256 MiB in one call. Workers use it too, and their share of the gain was not measured apart.

### What is the limit now

With the folder, the machine is. The mean of 27 busy cores includes over a second in which the commands `limit` and `wait` start and end. While the job runs, tasks wait for slots and the buffer is 50 to 95% staged.

| CPU-s a GB | |
| --- | --- |
| 0.8 | nodes: one sum of each input, and two copies of each output over TLS |
| 0.55 | shepherds' first threads: the tracer, and hashing and sending the outputs |
| 0.35 | shepherds' other threads, which sum each input for each of its 1.45 readers |
| 0.23 | the commands |
| 0.1 | coordinators |

Only fewer checks would gain much. Leaving out the node's sum would save about an eighth, but a bad recall could then not be told from a later fault. It stays.

**With the simulated library the target of 12 is missed, and the machine is not the limit.** Only 13 cores are busy, and 80% of the cap is on order again. The library's one process copies each file to tmpfs, and its threads use only 2.6 cores.
So they wait for something. The guess is the kernel's locks for making large pages (`pages.Runway`). Small pages, larger windows and separate processes were tried only on a loaded machine, where the noise hid any difference.
A real site does that copy on its own machines.

Each row is one pair of runs, in turns. The runs with the native sum took 10.4 to 11.0 s.
