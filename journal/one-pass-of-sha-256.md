# An output is hashed once

**Problem.** The worker and both storage nodes each computed a large output's SHA-256. A pass costs 0.9 CPU-seconds a GB even with the processor's SHA instructions, as much as a whole hop over TLS.
With outputs of a tenth of the inputs, the three passes were 8.3% of the job's CPU (`bench/uneven.py --perf`, `bench/account.py`), and 5.5 of those points were the nodes'.

| option | CPU-seconds for a GB of output | |
| --- | --- | --- |
| three passes, as before | 2.7 | |
| only one of the two nodes hashes | 1.8 | It keeps the check of the worker's arithmetic, but needs two kinds of upload |
| **one pass, and nodes check an Adler-32** | **1.0** | Chosen. The native module loses its SHA-256 |
| several streams in one vector (multi-buffer SHA-256) | not tried | It needs 8 or 16 outputs in one process at a time, and a shepherd has one |
| BLAKE3 | not tried | Manifests, steps and users' own checks all have SHA-256 |

The worker computes both sums from the same buffer, piece by piece. So an equal Adler-32 on a node shows that the node got the bytes that were hashed. The link itself is guarded by TLS.
The Adler-32 only has to find a file that changed on the worker's disk between the hashing and the sending, and it misses one such change in about 2^32.

**What is given up.** A node no longer notices a worker whose SHA-256 is miscalculated, as by a faulty processor. That output commits, and fails its first reading or scrub on both nodes, as if both copies had rotted.
No wrong bytes pass, since every reader checks the SHA-256. Outputs of up to 64 KiB, and copies between nodes, are still checked by SHA-256 on arrival.
