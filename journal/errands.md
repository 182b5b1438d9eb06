# Errands, and what limits the bytes

## The problem

The aims were 7 GB/s over sockets and 10 in place with files of 200 MB and 2 GB, 5 and 7 with 10 MB, and 2,000 files of 0.5 MB a second.
No run of [the last design](node-transfers.md) had had 32 quiet cores. So we first profiled `realjob.py --tls` on a VM that ran nothing else: an AMD EPYC without AVX-512. One run each:

| files | rate | CPU-seconds a GB | busy cores, between the ends | the limit |
| --- | --- | --- | --- | --- |
| 200 MB | 3.1 and 3.7 GB/s (two runs) | 7.3 and 6.6 | 28 to 30 | the processor |
| 200 MB, in place | 4.5 | 4.4 | 25 to 30 | the processor |
| 2 GB | 2.3 | 6.8 | 28, falling to 2 | the largest of 19 files |
| 10 MB | 1.9 | 10.9 | 22 to 26 | waits for the nodes, as it turned out |
| 0.5 MB | 540 a second | 66 | | the nodes' interpreter locks: each of six at 0.95 of a core, or 10.5 ms a file |

## The options for a small file

A file is a download, 1.45 fetches, 2.9 stores and a delete. By a count from `strace` and the code, its threads gave up the interpreter lock about 90 times.

| option | verdict |
| --- | --- |
| Fuse system calls, and keep a Python thread for each connection | Not built. It would leave about 60 hand-overs, and the Python would still run cold, on a new core each time |
| Pin each node to a core | 765 files a second, at 5.6 ms. Not built: one core then caps a node, large files included |
| `SCHED_BATCH`, so that a woken thread does not displace the lock's holder | 8% less of the nodes' CPU on crowded cores. With errands, on the quiet VM, 4% less and the same rate. Not built |
| **All Python on the event loop, and whole transfers on native threads** | Chosen |

An *errand* is a few steps, such as create, pour, fsync and rename. A native thread takes them and writes the outcome to a pipe, from which the loop reads many at once.
A small file takes 8.5 errands. The locks around the nodes' books went, and so did the second kind of group commit.

The steps exist twice, in C and in `walk.py`. The Python serves an install with no compiler, and files over 4 MiB, whose pacing and large pages would otherwise have been written twice instead.
A download whose answer is not a plain 200 on a kept connection is handed, with what has been read of it, to a thread with the standard HTTP parser. **So a site whose door redirects gains nothing on its downloads.**

| one run each | before | with errands |
| --- | --- | --- |
| 0.5 MB: the nodes' CPU-ms a file | 10.5 | 6.3, of which about 2.2 on the loops and 1.2 on the threads that write the index |
| the tape service's | 1.4 | 0.9, of which about 0.25 on its loop |
| files a second | 540 | 1,010 and 1,040, with 29 cores busy |
| 10 MB: the nodes' CPU-seconds a GB | 4.8 | 4.3 |
| GB/s | 1.9 | 2.55, with 30 cores busy |

The worker changed between those columns too, from 18 to 15 ms a small file, and not at all at 10 MB. One of the two small runs had `SCHED_BATCH`, and the other gathered records.

## The roofline

With all 32 cores at work on that VM, a bare hop over TLS costs 2.05 CPU-seconds a GB. `bench/hop.py` measures it. A third is the cipher, since OpenSSL uses vector AES only with AVX-512.
On a newer EPYC, which has that, a hop costs 0.8 to 0.9.

| for a recalled GB, estimated from those costs and the profile | over sockets | in place |
| --- | --- | --- |
| hops: 1 from tape, about 1.1 to the worker, which shares fetches, and 0.29 back | 4.9 | 2.6 |
| SHA-256 of outputs, three times | 0.3 | 0.3 |
| new pages; the commands; copies for attempts that share a fetch, or sums of copies in place | 0.6 | 0.8 |
| the floor | **5.8** | **3.7** |
| measured | 6.6 | 4.4 |
| GB/s that the floor allows on 32 cores | **5.5** | **8.6** |

**So the aims for large files are beyond that machine,** and the job's CPU is within a fifth of its floor. The rate is further off, since a run of 9 s loses 0.6 s to the command line's start,
and about 1.5 s to its last large files.

[The final runs](earlier-figures.md#real-bytes-until-c20d9215), at `3c24bc6f`, **missed every aim for bytes.** Over sockets they were 1.6 to 1.7 times as fast as nginx with curl at 200 MB, and 1.8 to 1.9 times at 10 MB,
where the least aim was twice. In place they were 2.3 to 2.7 times as fast, with more data. At 200 MB the gain over `f013c15` is only 5 to 18%, and 1 to 6% of the CPU.
Twice the peer is within the floor. It would take a shorter end, by giving the largest files room first, which was not tried. Most runs took 8 to 10 s, where we had meant at least 10.
Threads wrote the input files, with the same bytes. The job was not run on 32 quiet cores with AVX-512.

## What it costs elsewhere

Files of 10 MB, in turns on three seeds, on six cores that other work shared. Like runs differ by half, and the new worker is included. Every output was right.

| GB/s | `f013c15` | now |
| --- | --- | --- |
| 2.5 GB on tmpfs | 0.20, 0.22, 0.27 | 0.36, 0.34, 0.32 |
| on a disk | 0.21, 0.26, 0.31 | 0.26, 0.43, 0.30 |
| 1 GB, with a proxy that adds 50 ms to each round trip to a storage node, but not to its downloads | 0.16, 0.14, 0.18 | 0.16, 0.20, **0.13** |
| with a storage node killed after 3 s, and started 2 s later | 0.21, 0.23, 0.21 | 0.28, 0.30, 0.24 |

So no gain has been shown with delay.

## What did not work

| try | result |
| --- | --- |
| Gathering TLS records, for one system call each 128 KB in place of 24, with socket buffers twice as large | A trial of one pair promised a quarter of a hop. With 16 pairs it was 6%. Built into the job, it took 200 MB files from 6.77 to 6.62 CPU-seconds a GB and 10 MB files from 10.09 to 9.90, and gained nothing with small ones. Taken out: `bench/alternatives/gathered_records.patch`. [Its receiving half came back](large-files.md). That is the third time that we have overrated the calls |
| Writing a new copy over a deleted one | Not built. On a VM that gives free memory back, a fresh GB of large pages costs 3.6 to 4.8 s, which was 61% of a profile. But the same GB costs 0.13 to 0.46 s if it was freed just before: the kernel recycles already, and the cost lies in filling the buffer and the output areas for the first time. On the quiet VM, clearing pages is 3% of the busy time |
| Staging one file in several ranges | Not built then, but [later](large-files.md). It would shorten the end of a run with 2 GB files, where one of 8 GB is alone for seconds. But one stream carries about 0.9 GB/s, or twice a real drive, so a site would only get more requests |
| A TLS record layer or a cipher of our own | Declined again. It is the one large cut that is left: an estimated quarter of a hop |

## The allocator stays

`locality/` had to show a gain by itself on a real leader. Two clusters ran side by side, four times, under `bench/coordinators.py --files 200000 --connections 200 --slots 30000 --rate 3000`:

| the leader's cores | | | | |
| --- | --- | --- | --- | --- |
| with the allocator | 0.42 | 0.47 | 0.38 | 0.47 |
| without | 0.44 | 0.47 | 0.40 | 0.50 |

With [the two earlier pairs](node-transfers.md#the-modules-for-the-leaders-memory), it has won five of six and lost none, by 4% on average. That is little, but it is of the one thread that a site cannot multiply.

## On the machine with AVX-512

Its cheaper hop should have given a higher rate. One quiet run of 45 GB in files of 200 MB gave **1.70 GB/s** at 16.9 CPU-seconds a GB, and nginx 1.39 at 19.8.
Its memory had not been touched beforehand, and that VM gets each fresh page from its host, so the runs probably measured that. A run in place took about 25 s, and was cut off while its outputs were checked.
So the question is still open.
