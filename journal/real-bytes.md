# Real bytes, from tape to committed outputs

## The problem

With files of 200 MB and TLS, `bench/realjob.py` made 0.19 GB/s at `25bf687`, on 4 of 32 cores, at 21
CPU-seconds a GB. Helix needs 7 GB/s. The aim was 3.5 GB/s on one machine, at 7 CPU-seconds a GB.
**It was missed: the job now makes 1.9 to 2.0 GB/s, at 10.5 to 10.9.**

## The roofline

A GB from tape makes 2.74 hops: 1 to a node, 1.45 to a worker, and 0.29 back as two copies of outputs.
The costs are single measurements in one thread, on tmpfs, on a shared 32-core VM.

| step | CPU-seconds a GB | times | in all |
| --- | --- | --- | --- |
| write a new file, and unlink it | 0.53 + 0.25 | 2.9 | 2.3 |
| read a cached file, and TCP on loopback, both ends | 0.84 | 2.74 | 2.3 |
| AES-256-GCM from `cryptography`'s OpenSSL 4.1 | 0.08 | 5.5 | 0.4 |
| (from the system's OpenSSL 3.0, which has no vector AES) | (0.35) | | (1.9) |
| SHA-256 of outputs | 0.65 | 0.44 | 0.3 |
| | | | **5.3** |

That is 6 GB/s on 32 cores, if a core were as fast with the other 31 busy. It is not: see the end.

## First bottleneck: a hand-over of the interpreter lock for each TLS record

`python bench/alternatives/tls_engines.py 5 512`: five streams between two processes, one run each, at
a load of 15 to 19. Rows marked * had pieces of 1,024 KB.

| way | GB/s | receiver, CPU-seconds a GB | sender |
| --- | --- | --- | --- |
| `ssl`, as before | 0.56 | 3.59 | 1.15 |
| pyOpenSSL, a call for each record | 0.37 | 4.67 | 0.72 |
| pyOpenSSL, with a C loop over the records | 4.82 | 0.50 | 0.91 |
| the same through memory BIOs, for fewer system calls | 3.59 | 0.64 | 0.90 |
| plain HTTPS on rustls: granian to pyreqwest * | 3.62 | 0.78 | 1.59, with its start |
| the C loop, in the same minute * | 4.64 | 0.42 | 0.84 |
| no TLS, with `sendfile` | 8.18 | 0.30 | 0.54 |

A faster cipher alone makes it worse, since the threads then ask for the lock more often. Memory BIOs
trade system calls for copies, and gain nothing. The rustls pair needs no compiler, but costs nearly
twice the CPU, and would put a second server in front of the node's cap. Its first result, 100 GB/s, was
an error page: the trial now counts the bytes. Kernel TLS is not in this kernel.

The loop is given the addresses of `SSL_read` and `adler32`, so it links to nothing and holds no
cryptography. Its price is a compiler at the install, a few private names of pyOpenSSL and
`cryptography`, both pinned, and a TLS that the host's policy does not govern. It replaced the
decrypting children. One surprise: after a failed write this OpenSSL reads no more, so a sender that was
cut off lost the node's reason. A sender now looks for an answer before each megabyte.

## Second: all the other hand-overs

We expected that to be enough. `python bench/intake.py`, one worker with 32 slots, on a quiet machine,
three runs each:

| | files of 100 MB, GB/s | of 0.5 MB, tasks a second |
| --- | --- | --- |
| `25bf687` | 0.08 to 0.17 | 47 to 60 |
| the record loop and kept connections (`976f699`) | 1.16 to 1.44 | 95 to 96 |
| a pool of processes, whole-file loops and spare inputs (`2ad2e00`) | 6.38 to 7.05 | 305 (one run, on 12 busy cores) |

The middle row left 25 cores idle. With small files a fifth of its profile was `futex`. Every system call
in a thread hands over the lock, and waking an idle core of a VM is slow. By our count of calls, both
columns come to about ten thousand hand-overs a second. A task makes some hundreds, in `mkdir`, `stat`
and `rmtree`, so no loop in C could cure the second column.

| option | |
| --- | --- |
| several whole workers behind one link | each would need its own view of sick nodes, its own cache and its own batches. Not built |
| blocking calls in a pool of processes, one in each | chosen. Every decision stays in one event loop, which spends 1.8 ms on a task. To cancel is to end the process |

Storage nodes keep threads, since they must stop a write at once and own every byte under the cap.
There the loops grew to receive, sum and write 8 MB a call, and a receiver sleeps until 256 KB have come
(`SO_RCVLOWAT`). Those two came in one step with the pool, so their gains were not measured apart.

Storage nodes also [fetch from the tape system themselves](tape-gateway.md), which removes a hop at a real site.

## Third: pages

On tmpfs, getting and freeing pages costs more than filling them: 0.78 CPU-seconds a GB, against 0.23
to write over a file. So a worker writes an input over the spent one nearest in size. Alone, in turns
on a busy machine, that took it from 2.35 and 2.47 CPU-seconds a GB to 2.10 and 1.74. The buffer does
not do so, since a deleted copy must be gone.

## The whole job

`bench/realjob.py --tls`, old and new in turns, on a quiet 32-core VM. To save time the sizes were set
up side by side, and then timed one at a time. The old revision got less data, which understates it
(0.19 with 24 GB), and one of its three runs failed in the set-up.

| files, MB | `25bf687`, GB/s | `2ad2e00` | CPU-seconds a GB, before | after |
| --- | --- | --- | --- | --- |
| 1000 | not run | 1.20, 1.57, 1.54 | | 13.5, 12.9, 8.6 |
| 200 | 0.142, 0.156 | 2.01, 1.96, 1.92 | 21 to 22 | 10.9, 10.6, 10.5 |
| 10 | 0.095, 0.098 | 0.87, 0.85, 0.88 | 36 to 38 | 16.5 to 17.2 |
| 0.5 | 0.015, 0.015 | 0.091, 0.114, 0.110 | 251 to 259 | 120 to 135 |

## Separate machines

`bench/full_rate.py`, on 167 VMs of 4 cores whose network is tunnelled. A link carried 0.03 to 0.35 GB/s,
whatever the number of cores, which is less than one drive gives. A drive's files all came from one tape
server, so no number of machines would have helped: each file now comes from the least busy one.
`iperf3` ran once, for 10 s, from each tape server to a storage node, while workers drew from the nodes.

| drives | `iperf3`, GB/s | staged | share | window |
| --- | --- | --- | --- | --- |
| 4 | 1.35 | 0.91 | 68% | 40 to 90 s; stopped with 39 of 40 tasks done, so its outputs were not checked |
| 12 | 3.55 | 2.97 | 84% | 40 to 90 s; all 120 outputs right |
| 24 | 7.30 | 5.80 | 79% | 50 to 350 s; all 1,128 outputs right |

The two small runs went side by side, and are too short to say much. In the large one, single samples of
10 s ran from 4.3 to 7.1 GB/s. A storage node was killed at about 185 s, with no dip that stands out from
those, and two attempts lost their input. All 24 drives showed as reading from 50 to 330 s, held back by
their receivers. It took 50 s for all to start, which was not looked into. The aim of 7 GB/s was missed.
With 4% to spare and links that differ tenfold, the network probably was the limit; a run with more
machines would tell, and was not made. Copies are placed with no regard to a node's speed.

## What is left

- **The kernel's pages.** In a profile of the job on 12 cores, writing, reading and freeing tmpfs pages
  took about 40%, TCP 20%, AES 6% and the interpreter's loop 3%. The largest single item was the lock of
  the kernel's page lists. The same job cost 7.5 to 9 CPU-seconds a GB on 12 cores and 10.6 on 32, which
  fits contention for that lock; it was not profiled on 32. On ext4, with its large folios, a cached read
  cost 0.04 and not 0.2, so tmpfs may be the worst case.
- **Nineteen files** of 1000 MB cannot fill 32 cores: one stream makes about 1 GB/s, and a file is
  staged, fetched and stored in turn.
- **Small files** pay 18 ms a task for starting the command and its keeper, against 1.8 in the worker and
  4.6 in its pool. Keepers that are used again are the next step.
- Fetching the next input during a task was not built: the slots here never wait for a command.
