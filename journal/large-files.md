# Where the time of large files goes

**Problem.** Over sockets, the job with real bytes was 1.6 to 1.9 times as fast as nginx with curl. The least aim was twice, and the full one 7 GB/s at 4 CPU-seconds a GB.

**Method.** The timed part of `bench/realjob.py --tls`, on fresh 32-core AMD EPYC VMs without AVX-512. Each change had a switch, and all ran in turn on one set of cartridges,
with no check of the outputs. A figure is **one run** of 6 to 9 s, and like runs differ by 5%, or by a third on a crowded host. So we also counted *hops*: the bytes on loopback for each
byte from tape, which no neighbour changes. The least is 2.29. [The manual](../docs/reference/performance.md#real-bytes) has the checked runs.

## The account

`bench/byte_costs.py` has all 32 cores make one kind of pass at once. The passes that reach memory then share about 60 GB/s of writes, so they cost somewhat less in the job's mixture.

| pass | CPU-seconds a GB | for each byte from tape | CPU-seconds |
| --- | --- | --- | --- |
| AES-128-GCM, by OpenSSL 4.1 | 0.42 | 4.6 | 1.9 |
| writing over a file's pages | 0.53 | 2.7 | 1.4 |
| reading a file | 0.29 | 3.0 | 0.9 |
| new large pages, beyond the writing | 0.53 | about 1.6 | 0.8 |
| TCP, both ends | 0.32 | 2.3 | 0.7 |
| the command's output: new small pages, and freeing them | 2.19 | 0.145 | 0.3 |
| SHA-256 | 0.65 | 0.44 | 0.3 |
| Adler-32 | 0.04 | 2.0 | 0.1 |
| coordinators, which take 1.2 cores at any rate | | | 0.3 |
| the sum | | | 6.7 |
| the job, with files of 200 MB | | | **6.0 to 6.1** |

The sum is an upper estimate, but it leaves little for anything else. Between its ends the job keeps nine tenths of the cores busy, and **that machine allows about 5.3 GB/s.**
The first 0.7 s of a run are nearly idle, since they hold the start of `carousel limit`.

On a newer EPYC with AVX-512, two processes paid 0.09 for the cipher, and a job of 3.6 GB cost 3.5 in all. Its cores were shared, so its rate says nothing.

## What each change gains

| change | by itself |
| --- | --- |
| A receiver reads 128 KB of TLS records in one call, in place of 16 | Its end of a hop: 1.08 → 0.93 CPU-seconds a GB, and with AVX-512 0.46 → 0.32. About 4% of the job, and nothing at 0.5 MB |
| A connection that is dialled within the machine sends without BBR's pacing, as the answering ends did already | An upload's hop, with AVX-512: 1.24 to 1.31 → 0.78 to 0.86. Uploads are an eighth of the hops, and no gain showed in the job |
| A waiting attempt goes ahead out of turn, to share a fetch that is under way | At 10 MB, 2.62 → 2.48 hops. At 200 MB they were at their least already |
| Nodes on the library's machine take three long downloads for every four cores, in place of 16 each, and a large file overtakes small ones | With the last change, 2.48 → 2.32 hops, and without it 2.62 → 2.35. At 200 MB, 3.63 → 3.74 GB/s, which is within the noise |
| A library's large file is staged in up to four ranges | With files of 2 GB, on a crowded host: 1.94 and 2.33 GB/s, against 1.67 with no ranges either from tape or to the worker |
| A range has at least 192 MiB, not 64 | The writers of one file spin for its lock. At 200 MB, fetching with no ranges at all saved 4% of the job's CPU |

We had guessed that 96 downloads at once cost their switches. In fact they took the cores from the worker, a backlog grew, and the leader then served each campaign from its own queue.
So one file's tasks no longer came together, and most fetched it again. The leader still makes no effort to send them to the same worker. At a site with many, that would save up to 31% of the nodes' sending.

[An earlier try](errands.md#what-did-not-work) gathered records at both ends, and was dropped. Timing the ends apart showed that the sender's extra copies ate its own gain.

Three of these changes help only a cluster on one machine, or the simulated library. A site's servers are never asked for ranges.
With a storage node killed in the middle of a file's ranges, and then with the tape service, every output was right, on ext4. The rates on a disk and with delay were not measured again.

In the checked runs, files of 10 MB reached 2.0 to 2.1 times the peer's rate. **Those of 200 MB missed,** at 1.7 and 1.9 times, and 1.2 on a crowded host. They cost 6.2 to 6.9 CPU-seconds a GB there.
The peer spends only 1.7 to 2.0 times as much, since it pays for the same cipher.

## What did not work

| try | result |
| --- | --- |
| Both ends of a hop on one core, or the receiver following the sender's core | 1.95 and 1.93 CPU-seconds a GB, against 1.92 and 1.98. Forced apart they cost 2.21, so the kernel finds this by itself. Three pairs on a busy machine had promised 12% |
| Pieces of 64 KB, to stay in a core's cache; socket buffers of a quarter, or four times, the size | 1.97; 2.08 and 2.17 |
| Sending from a mapping and receiving into one, in a Python loop | 1.98 against 1.88. OpenSSL copies each record anyway |
| No large pages; laying 8 MiB of them at a time, not 32 | The job costs 7.55 against 6.8; no change |
| Keeping more spent inputs, so that each fits its successor better | Perhaps 1% |
| Two threads for etcd | No change |
| Vector AES with AVX2, which should halve the largest row | Not built. OpenSSL has no such code, and we know of no well-kept Python package that lends another library's TLS to C |
