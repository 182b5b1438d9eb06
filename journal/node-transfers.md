# What a file costs a storage node

## The problem

At `f013c15` a file of 0.5 MB cost the nodes 10 to 12 ms and the one tape process 1.6 to 1.9, which capped the job at some hundreds of files
a second. The aims were 2,000 a second, 5 GB/s with files of 10 MB, and 7 GB/s with larger ones. **None has been shown.** The costs fell by 40 to 50%, and no run had
32 cores. Every figure here is from 12 cores of an AMD VM at a load of 20 to 100, and **each is one run**. Like runs differ by up to half, so read them as hints.

## The roofline

One hop over TLS on loopback, from a file to a file that has its pages, costs 0.7 to 1.0 CPU-seconds a GB there: about a sixth is the cipher and a quarter
copies. So the job's 2.74 hops need 2.2, and a file of 0.5 MB needs 1.1 ms. A skeleton with no coordinators, index or fault handling took 3.4 to 3.8 ms a file, at 660 to 690 files a second.

This VM gives free memory back to its host, and each fresh page is then a fault there. That was 77% of the samples of nodes and tape with files of 200 MB, and 62% of the nodes' with
10 MB. Writing a new copy over a deleted one would avoid it. That was not built: a deleted copy must be gone.

## What was changed

| change | before | now |
| --- | --- | --- |
| orders to fetch from tape | a connection and a thread at both ends for each | rows in a batch on a WebSocket of their own, which pings keep alive |
| a download | five passages between loop and threads, and a later fsync and rename | the loop sets room aside, and one thread does the GET, the write, the fsync and one rename |
| a fetch or a store | three to six passages | none: the connection's thread serves requests until it is idle for a second. Waiting for a turn, and any trouble, go to the loop |
| large outputs | three fsyncs and a transaction each, in turn | threads that come together share the transaction and the fsync of `pending/`. A lone one wakes no other |
| the leader's appends | one after another, however small. Each calls etcd and every witness | 20 ms apart while commits keep coming |

Room is now set aside before the GET. A download that fails before its first byte must not spend the copy's number, nor hold up a barrier, so such room goes back with no news.

| CPU-ms a file of 0.5 MB | nodes | tape | coordinators | files a second |
| --- | --- | --- | --- | --- |
| `f013c15` | 14.1 | 2.1 | 8.3 | 125 |
| the first four changes, with the old worker, 40 minutes earlier | 9.8 | 1.2 | 7.0 | 171 |
| all, with the new worker, just before the first row | 8.5 | 1.0 | 4.7 | 236 |

With 10 MB the job went from 0.45 GB/s at 14.5 CPU-seconds a GB to 0.85 at 11.7, the new worker included. Larger files were not compared.

## What it costs elsewhere

Files of 0.5 MB, the new worker included. Every output was right.

| files a second | `f013c15` | now |
| --- | --- | --- |
| on tmpfs | 125 | 236 |
| on ext4, where a copy now waits for its fsync before it is served | 121 | 220 |
| with a proxy that adds 50 ms to each round trip to a storage node, but not to its downloads | 93 | 133 |
| with a storage node killed after 2.5 s, and started 2 s later | 109 | 273 |

## What did not work

| try | result |
| --- | --- |
| TLS through memory BIOs, with one system call for 64 to 256 KB, and from a mapping | 0.71 to 1.0 CPU-seconds a GB for a hop, against 0.72 and 0.84. We had expected the calls to be half of the cost |
| pages of 4 KB in the outputs' database | An insert of 30 kB went from 168 to 106 µs. But one bad sector takes a whole page, and a test then lost outputs that it had kept. Taken back |
| fewer hand-overs of the interpreter lock: a message in one native call, no query after an insert, a pattern for a plain HTTP head | Under a lean stand-in for the worker, 7.3 ms a file before and 6.9 to 8.1 after, with the spaced appends. Kept, but no gain has been shown |
| an outer lock, held across a thread's quick system calls, so that nobody waits for the interpreter's | 9.8 ms a file against 7.8 |
| each node, and the tape service, pinned to one core | **4.8 ms against 7.4, and 882 files a second against 631.** Not built, since large files need several cores |

## What is left

We had guessed that a thread for each transfer would bring a file to 2 ms. A node still makes about 100 voluntary switches for each, the cipher is under 2% of its time, and
the pinned run says that a third goes to moving between cores. The next step is to run all of a node's Python on one thread, and to hand whole transfers to native threads. The tape service's 1 ms a file is a limit too.

## The modules for the leader's memory

`bench/coordinators.py --files 300000 --connections 300 --slots 60000 --rate 6000`, three clusters side by side, on two seeds:

| with | the leader's cores |
| --- | --- |
| neither | 0.64, 0.66 |
| prefetching alone | 0.66, 0.66 |
| the allocator alone | 0.62, 0.61 |

So the core no longer prefetches, and the allocator stays, for 3 to 8%. The leader's pacing damps any difference at this load. Outside a real leader,
prefetching [had gained](leader-throughput.md#waiting-for-memory) 10 to 16%, which the simulator probably loses. That was not measured again.
