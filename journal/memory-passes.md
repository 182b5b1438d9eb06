# Large files: passes over memory, and what is left

**Problem.** With files of 200 MB and TLS, 0.5.0 made 3.8 to 4.0 GB/s on 32 cores, at 6.3 to 6.4 CPU-seconds a GB. The aims were 6 GB/s, and 8 with [the open data channel](open-data-channel.md).
[The earlier account](large-files.md) had blamed the cipher and the passes over memory about equally.

**Method.** The job of `bench/uneven.py --median-mb 145 --sigma 0.8 --percent 10`, with 52 GB and TLS, on fresh 32-core VMs of an AMD EPYC (Zen 3, no AVX-512), in memory. Each change had a switch, and all ran in turn on one set of cartridges and one seed,
with no check of the outputs. Each figure is one run of 7 to 12 s. Like runs differ by up to 9% as the host's load changes, so **gains under 5% are hints**. [Checked runs on other seeds](#against-050) follow.

## What each change gains

In CPU-seconds for a GB from tape.

| change | with TLS | with the open channel | |
| --- | --- | --- | --- |
| [An output is hashed once](one-pass-of-sha-256.md) | 6.26, 6.38 → 5.92, 5.95 | | kept; by `realjob.py` |
| A receiver fills a mapping of the file, with stores that pass the cache | 6.09, 6.36 → 6.02, 6.16 | **4.17, 4.04 → 3.58** | kept |
| The copy for a task that shares a fetch is summed piece by piece, as it is made | | 3.63, 3.77 → 3.49, 3.67 | kept |
| [Tasks that share a file go to one worker](tasks-that-share-a-file.md) | none with one worker | | kept: a tenth of the traffic with many |
| A node writes an arriving copy over a deleted one | 6.02, 6.16 → 6.07, 5.88; without the mapping 6.36 → 6.46 | 3.58 → 3.40, 3.37 | dropped |
| Pieces of 64 KiB, not 256 | 5.72, 5.84 → 5.75, 5.33, 5.83 | no gain | dropped |
| Buffers that are aligned to pages | 6.09 → 6.07 | | dropped |
| Socket buffers of half, or four times, the size | 5.83; 6.27 against 6.02 | 3.77; 3.73 against 3.58 | dropped |
| 0.55 or 1.2 downloads from the library for each core, not 0.75 | 5.65, 5.34; 5.97 | 3.61 | dropped |
| Ranges from 96 MiB, not 192 | | 3.79, 3.74 | dropped |

**The mapping.** A `write` reads each line of its target from memory before it fills the line. A non-temporal store does not, and leaves the cache alone. An earlier try with ordinary stores into a mapping had gained nothing.
The mapping is used only on tmpfs, and only for pages that are known to be there, so a full scratch gives an error and no SIGBUS. With TLS it gains little. Our reading is that the other thread of a core fills the stalls with the cipher.

It nearly brought a bug. The kernel starts a command's peak memory at the peak of the process that started it, and the mapped input counted there: a task that needed 37 MB was reported with 104. A shepherd now resets its own peak after writing an input.

**Reusing a node's files** was the lead that we had expected most from, since new pages were 14% of the CPU on six cores. It gains 5% with the open channel, and nothing sure with TLS. A node holds about eight files here, so we suppose that few spares fit.
It would also keep a deleted copy's bytes on the disk, which the cap and a stalled reader would have to allow for. `bench/alternatives/reused_copies.patch` has the trial.

## The roofline

One bare hop with TLS, on all 32 cores at once (`bench/hop.py`), costs 1.86 CPU-seconds a GB, and carries 15.5 GB/s. The job needs 2.35 hops, so **the hops alone allow 6.6 GB/s**, with no task, hash or new page.

| for a GB from tape | with TLS | open |
| --- | --- | --- |
| the library: one sending | 0.90 to 0.99 | 0.40 to 0.42 |
| the nodes: 1.3 receivings into new pages, and one sending | 2.24 to 2.45 | 1.40 to 1.46 |
| the worker: one receiving, 0.45 copies, the commands, the hash, and 0.3 sendings | 1.94 to 2.09 | 1.48 to 1.57 |
| the coordinators, at 1.4 to 1.6 cores | 0.25 to 0.30 | 0.22 |
| in all | 5.3 to 5.8 | 3.5 to 3.7 |
| busy cores, of 32, with the start and the end | 28.1 to 28.8 | 26.0 to 26.6 |
| GB/s | **4.8 to 5.35** | **7.25 to 7.45** |
| GB/s if no core were ever idle | 5.5 to 6.0 | 8.7 to 9.2 |

**With TLS the processor is the limit, and 6 GB/s is missed.** The two columns differ by 2.1, of which 1.8 is AES-GCM, for which OpenSSL has no vector code without AVX-512. Nine tenths of the cores are busy.
On six cores of a Xeon with AVX-512 the same job cost 3.9 to 4.25, or 3.5 to 3.75 without the coordinators. That would allow over 6 GB/s on 32, but we had no quiet machine of that kind.

We did not write our own TLS records with our own vector AES-GCM. It would save an estimated 1.1, and so just reach 6 GB/s, at the price of home-made cryptography in the default path. [Encrypted frames](open-data-channel.md#the-surprise-secrecy-is-free) give 7 with a library's cipher.

**With the open channel 8 GB/s is missed,** by a tenth here and by more in the checked runs. A sixth of the cores are idle over a run of 7 s. More downloads or ranges did not fill them, so we put that down to the run's start and its last large files, but did not measure it apart.

## Against 0.5.0

`python bench/realjob.py /dev/shm/job --tls --gb 48 --file-mb 200`, with 0.5.0 and `86c5b3e5` in turns on one 32-core AMD EPYC VM without AVX-512, a fresh seed for each round, and every output checked.
A run took 7 to 21 s, which includes about 1 s for the start and end of two commands. The host was overloaded during 0.5.0's first run, and less so during its second and the peer's. CPU-seconds a GB are in brackets.

| GB/s | first round | second | third | target |
| --- | --- | --- | --- | --- |
| with TLS | **4.51** (5.7) | **4.63** (5.6) | **5.04** (5.3) | 6 |
| with `--open-data` | **6.12** (3.8) | | **6.78** (3.4) | 8 |
| 0.5.0 | 2.25 (7.9) | 3.72 (6.7) | 4.19 (6.3) | |
| nginx with curl | | 1.98 (13.1) | | half of ours |

In the quietest round the gain over 0.5.0 was 1.20 times with TLS, and 1.62 with the open channel. The peer made 2.2 to 2.45 in earlier runs, against which the rate with TLS is 1.8 to 2.3 times.

## On ext4

With the buffer, the outputs and the scratch on one shared virtual disk, six cores made 0.68 to 0.70 GB/s and were 60 to 65% busy, so the disk set the pace. A GB cost 5.3 to 5.6 CPU-seconds there, against 4.25 in memory.
New and freed pages were 14% of that, and writing 13%. Reusing the nodes' files gave 5.1 in both of two runs. Direct I/O was not tried again: [it halved the rate of intake](large-transfers.md#the-page-cache), and a fresh copy would then be read from the disk.

## Uneven sizes and a lost node

`bench/uneven.py --median-mb 3 --sigma 2.3 --one-largest --workers 2`, on fresh seeds, with files from 10 kB to 600 or 1,200 MB, one run each on six shared cores. Every output was right, and no task failed, in all three:
TLS in memory with a node killed; the open channel in memory; and the open channel on ext4 with a node killed, where the longest gap in commits was 1.1 s. They say nothing about speed.
A fourth run, on ext4 with slow drives, also had every output right. Its status ended with no read and no mount counted, so its fault never came. We suspect a failover, but had kept no logs.

## The other ways in which bytes leave

One run each, with TLS, in memory, on six cores that had other work. A fetch includes the command's start, of about 1 s.

| size of a file | `outputs --fetch` | delivery to a folder | leases, one at a time |
| --- | --- | --- | --- |
| 10 kB, or 1 byte for leases | 900 to 1,000 a second | 800 a second | 50 a second |
| 0.5 MB | 360 to 480 a second | 650 a second | |
| 10 MB, or 200 MB for leases | 0.53 GB/s | 1.1 GB/s | 2.0 GB/s |

A fetch mapped a fresh buffer for each output over 64 KiB. With a kept buffer, 4,000 outputs of 0.5 MB took 8.1 to 8.4 s and 13.6 CPU-seconds, against 9.8 to 11.0 s and 16.1 to 17.5 just before. An earlier run of the old code had taken 8.3 s and 15.8.
What is left is one interpreter, at about 1 ms for each output, and a second SHA-256 when the file is read back. Several processes would cure the first. Each lease's `commit` waits until it is durable; we did not find out where its 20 ms go.
