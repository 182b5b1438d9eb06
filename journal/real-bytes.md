# Real bytes, from tape to committed outputs

## The problem

With files of 200 MB and TLS, `bench/realjob.py` made 0.19 GB/s at `25bf687`, on 4 of 32 cores, at 21
CPU-seconds a GB. Helix needs 7 GB/s. The aim was 3.5 GB/s on one machine, at 7 CPU-seconds a GB.
**It was missed: the job now makes 2.15 to 3.44 GB/s, at 6.4 to 8.4. The medians are 2.8 and 7.3.**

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

## Fourth: the lock of the page lists, and the wait for one large file

At `2ad2e00` the job made 1.92 to 2.01 GB/s at 10.5 to 10.9. In a profile on 32 cores, a sixth of the busy time
was in the kernel's spin locks. `b9ca269` made five changes at once. In turns, twice each, they took the job from
1.96 and 2.02 GB/s at 10.3 to 2.88 and 2.97 at 7.0.

Later each was switched off alone, for one run on one seed. With all on, three runs made 3.01, 3.41 and 3.41, at 7.25, 6.55
and 6.48. So **only the ranges' gain is outside the spread**, and the other rows are hints.

| without | GB/s | CPU-seconds a GB |
| --- | --- | --- |
| large pages on tmpfs, in the buffer and the scratch (the cartridges kept theirs) | 3.13 | 7.27 |
| one fetch for the attempts that want an input at the same time | 3.23 | 6.90 |
| a large input in up to four ranges | 2.85 | 6.57 |
| AES-128 in place of AES-256 | 3.33 | 6.58 |
| no pacing, and small socket buffers, on loopback | 3.15 | 7.05 |

The cartridges' large pages and the loopback settings help only a cluster on one machine. Large pages have a bad case: on a busy VM
that gives free memory back to its host, half of the job's CPU went in touching new ones.

## Small files

| change | gain, with files of 0.5 MB |
| --- | --- |
| a keeper is used again after a command that succeeded | commands and keepers went from 43 to 30 CPU-seconds a GB, and the job from 0.103 to 0.109 GB/s (one run each, of 0.5 GB, with `b9ca269`) |
| two calls fewer to the pool for each task | the pool went from 11.3 to 11.8 CPU-seconds a GB to 10.1 to 11.1. The rate did not rise: 0.127 to 0.133 before, and 0.119 to 0.131 after, with other work on the storage nodes in between |
| the collector leaves a command's imports alone | `carousel limit` took 0.40 to 0.46 s, and 0.48 to 0.58 before |

We took the worker's loop, which is 70% busy, for the limit. The second row says that it is not the only one.

A keeper that is used again could hand one task's state to the next: `renice`, `prlimit`, `taskset`, `chrt` or `ionice` on a command's parent
all did. It now compares those settings before each command, and leaves if one has changed. A spent input likewise kept its owner and its extended attributes.

## The whole job

`bench/realjob.py --tls`, old and new in turns, on a fresh seed for each round. To save time the cartridges were written side by side,
and the jobs then run one at a time. The old revisions got less data, which understates them (0.19 with 24 GB). A dash is a run whose
small draw gave one campaign no file, so that it could not be submitted.

| files, MB | GB, old and new | `25bf687`, GB/s | `ffb560c` | CPU-seconds a GB, before | after |
| --- | --- | --- | --- | --- | --- |
| 1000 | 6, 16 | 0.183, -, - | 1.71, 1.97, 1.73 | 19 | 6.8 to 7.2 |
| 200 | 4, 24 | 0.175, -, 0.165 | 2.67, 2.76, 2.66 | 22 to 23 | 8.0 to 8.1 |
| 10 | 1.5, 5 | 0.109, 0.097, 0.115 | 0.83, 1.00, 0.90 | 35 to 42 | 13.8 to 16.0 |
| 0.5 | 0.25, 1 | 0.017, 0.016, 0.018 | 0.111, 0.124, 0.115 | 228 to 263 | 93 to 103 |

`84f9ff9` made 0.176, - and 0.190 with files of 200 MB. On another VM, `cdac4b1` made 3.44, 2.79 and 2.15 on fresh seeds, at 6.4, 7.3
and 8.4, while the VM's cores waited 1, 25 and 93 s in all for the host's. There it committed 20,005 to 20,092 tasks a second, with a p99 wait of 430 to 610 ms.
In turns with it, `25bf687` committed 20,578, 18,879 and 19,168, with 586 to 1,445 ms.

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

- **Idle cores at both ends.** The job keeps 28 to 30 cores busy for about 5 s of its 7. It takes 0.6 s to start, and the last 1 to 1.5 s
  go to a few of the largest files. The scheduler means to read those first, but here one is half of a node's share, and smaller ones
  seem to take the room as it comes free. Holding room for it was not tried: at a real site a file is a tiny part of a share.
- **The cipher** is a quarter of the busy time on a processor without AVX-512, where OpenSSL uses no vector AES. Copies are another quarter.
- **Fifteen files** of 1000 MB cannot fill 32 cores: a file is staged in one stream, and then fetched and stored in turn.
- **Small files** leave 19 cores idle. Each costs the storage nodes 15 ms, with about nine passages between the loop and a thread,
  and forking a keeper's interpreter for a command makes some 650 page faults.
- Fetching the next input during a task was not built: the slots here never wait for a command.
