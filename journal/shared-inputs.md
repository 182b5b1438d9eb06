# Shared inputs with default settings

## The problem

Each task copied every cached input into its folder, and summed the copy. With three calibrations of 100 MB, a job took 4.7 times as long.
[A read-only mount](read-only-inputs.md) cured that only with `in_place`. As a default, it [gave wrong results](bugs/shared-input-writable-once.md), and it needs user namespaces.

The default must be indistinguishable from a fresh copy, whatever the command does.

## The options

| way | verdict |
| --- | --- |
| one inode for all tasks, by hard link, with a check afterwards | `gunzip -k` refuses a second link, and `tar` fails when another task changes the ctime |
| one inode, behind a link to its folder | `find` and `tar` do not follow the link, and say nothing. Tasks would see each other's locks and writes until they were voided. Not built |
| an overlay | `ln` and `rename` out of it fail. It needs user namespaces, so a second design would be needed too. Not built |
| a reflink | tmpfs and ext4 have none. Not built |
| **pass each private copy on, if it is untouched** | Chosen. A task has an ordinary file that nobody else has, as before |

## What proves a copy untouched

| evidence | verdict |
| --- | --- |
| size, mtime and ctime | **Wrong.** On a tmpfs, `m[0] += 1` on a shared mapping changes none of them. A write with `touch -r` afterwards also hides within one tick of the clock |
| a sum for each task | 13 CPU-ms for 100 MB, which is more than a short task. It misses a further link, and a process that keeps the file open |
| a lease held during the task | A writer that opens with `O_NONBLOCK`, as `touch` and `truncate` do, would fail |
| **a one-shot inotify watch, and a lease for an instant** | Chosen |

The watch ends at the first write, close of a writable descriptor, or change of attributes or links. `inotify_add_watch` on the path returns the old number only for the same inode with its watch alive. So one call checks both, and no event has to be parsed.
The write lease is granted only if no other descriptor or mapping of the file exists. That matters for a function whose process keeps a calibration open from its first task: another task's writes must not reach it.

The worker holds the one inotify instance, since a user has only 128 and a worker has many shepherds.

An attempt takes its copies when it gets its slot, and not when it begins to fetch. Otherwise a worker would need up to 2.5 copies for each slot.

## What is weaker than a new copy

Rot that leaves no event is found within 30 s, and not at the next task's start. A task of 30 s had the same exposure before.

## What it gained at first: from 4.7 times to 1.4

`bench/uneven.py --calibrations 3`, against the same job with none, on a quiet 32-core EPYC VM with tmpfs. Each pair ran once, in turn. The 4.7 is from an earlier run on a loaded machine, and was not repeated.

| job | copies made at once | seconds, without → with | CPU-s a GB |
| --- | --- | --- | --- |
| 32 GB in files of 200 MB, 32 slots | all | 7.9 → 10.9 (1.38) | 6.6 → 7.1 |
| 8 GB in files of 8 MB, 12 slots | all | 4.6 → 6.8 (1.49) | 12.2 → 13.7 |
| 12 GB in files of 10 MB, 12 slots | 2 of each file | 7.8 → 11.0 (1.41) | 14.2 → 14.0 |
| the same, with the steering | 2 of each file | 6.0 → 11.1 (1.84) | 11.0 → 12.3 |

**The CPU is within 1.13 times. The lost time is all at the worker's start:** 2 to 4 s, in which it fetches the calibrations and makes its 40 to 50 copies. After that the job runs at its usual rate.
So the ratio should fall with the job's length, but no longer job was timed.

A copy takes 0.07 s alone, and 0.3 to 1.2 s inside a busy worker. Python's lock and the calls for large pages are the suspects.
The limit of two copies at once lets the first task start sooner, and spares a disk. It did not shorten the job.
A plain `sendfile` with a sum in pieces of 4 MB took 0.26 s against 0.39, in one run each under a load of 36 to 87, which decides nothing.
The next things to try are to make the copies in the shepherds, and a reflink where the scratch has them.

## Shepherds make the copies

The worker made the copies on its own threads, two at a time, and the other slots waited. Now each shepherd makes the copies that its task lacks, and the worker only watches them.
That took the job from 3.8 to 4.0 GB/s to 4.5 to 5.0, or **1.03 to 1.16 times as long** as with no calibrations: [the table](where-the-time-goes.md#one-machine). The other changes of that table were not timed apart.

That buffer held half of the files. With a quarter, on an overloaded host, the job took 0.90, 1.49 and 1.54 times as long, and the slots had no ready task.
Calibrations make the tasks linked, so the guard allows for a gap of the largest file on each node. In a smaller copy of that job the guard set 42% of the buffer aside, and had no headroom left. Only a buffer of a few dozen files meets this.

## Mirrors

### The problem

A hot file had one copy. By computation, 20,000 new pilots that need 300 MB each would wait up to 32 minutes at one node with 25 Gbit/s.

A run on 220 machines showed worse. There 72 workers fetched three calibrations, each from its one node, over links of 0.2 GB/s. They complained of those nodes, so the leader *moved* each calibration three times.
1,817 attempts named a copy that was gone, and 50 s passed with almost no commit.

### The options

| way | verdict |
| --- | --- |
| further copies in the buffer's books | Each would take room that a proof against gridlock counts on, or the scheduler would have to learn to reclaim it. Not built |
| spares whose deletes are held back | Promotion would come free. But spares are in `used_bytes`, and their room returns only with the node's answer. Not built |
| any node fetches a copy when a worker asks it | It needs no leader. But no copy exists before the crowd comes, and the leader could not replace a lost original. Not built |
| workers fetch from each other | Pilots take no incoming connections. Not built |
| **copies outside the books, which the node itself drops** | Chosen |

The node enforces its share anyway. So it can keep the cap, and still admit every booked read, by deleting a mirror first. It answers `Unavailable` meanwhile, and the tape service tries again.
The leader usually withdraws the mirror earlier, when it books the read. The scheduler sees no difference.

Both sides send their whole list of mirrors, so no lost or late message needs a rule.

### Details that mattered

- **A failover must not change the original.** Listing mirrors as ordinary copies in a hello was the simplest design. But a new leader would then keep whichever copy it heard of first, and void every task that reads another in place.
- **A new leader gives a node no room until the node has confirmed its share.** The first version dropped all mirrors at that moment, so nothing could be promoted when the leader and the original's node died together.
- **A file's first attempts must name its mirrors.** If the calibration arrives last, all workers get their attempts in that step. So mirrors are ordered before dispatch, and a node has a reader wait for a mirror that is coming.
- **A worker's cache named a file by its copy.** After a promotion or a drain, every worker would have fetched it again. A worker now asks the node for the new copy's adler32, and keeps its file if that is the same.
- **A complaint about a hot file's node makes a mirror, and no move.** The file is moved only if no mirror within reach is whole after 30 s.

### Limits

A scheduler that books every byte leaves mirrors no room. `Room.mirror_bytes` tells it how much to leave free for them.
Their gain has not been measured on separate machines. [One deleter for each copy](one-deleter-for-each-copy.md) has the later rules for when a mirror may go, and ends the trust in a private copy's old sum.
