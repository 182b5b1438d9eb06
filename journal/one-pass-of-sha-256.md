# An output is hashed once

**Problem.** The worker and both storage nodes each computed a large output's SHA-256. A pass costs 0.9 CPU-seconds a GB even with the processor's SHA instructions, as much as a whole hop over TLS.
With outputs of a tenth of the inputs, the three passes were 8.3% of the job's CPU (`bench/uneven.py --perf`, `bench/account.py`), and 5.5 of those points were the nodes'.

So the worker computes the SHA-256 and a cheaper sum from the same buffer, piece by piece. An equal sum on a node shows that the node got the bytes that were hashed.
The sum has to find a file that changed on the worker's disk between the hashing and the sending, and bytes that changed in memory at either end. TLS guards the link itself.

| the nodes check | one pass, CPU-s a GB | the worker and both nodes | |
| --- | --- | --- | --- |
| SHA-256, with SHA-NI | 0.97 to 1.00 | 2.9 | As in 0.5.0 |
| SHA-256 on only one node | | 2.0 | It needs two kinds of upload |
| BLAKE3, with AVX-512 | 0.26 to 0.28 | 1.8 | It also resists forgery, which gains nothing: the worker names the sum |
| **XXH3-128** | 0.04 with AVX-512, 0.14 with SSE2 | **1.3** | Chosen. The worker uses the first. Nodes call the second, which every build exports |
| Adler-32 | 0.03 | 1.1 | The first choice, last in `b4e60676`. It was wrong: see below |
| several streams in one vector (multi-buffer SHA-256) | not tried | | It needs 8 or 16 outputs in one process at a time, and a shepherd has one |

Each figure is of 1 GB in pieces of 256 KiB, on a Xeon VM that had other load. The third column is their sum.

**Adler-32 was too weak.** The guess was that it misses one change in 2^32. That holds only for random changes. It is two sums modulo 65,521, so the bytes `1 0 1` and `0 2 0` agree at any place in any file.
Such an output was committed, its input was deleted, and no reader could ever accept it. `test_a_large_output_that_changes_after_it_was_hashed_is_refused` now makes exactly that change.

**What is still given up.** A node does not notice a worker that has the right bytes and miscalculates their SHA-256, as a faulty processor might. That output commits, and fails its first reading or scrub on both nodes, as if both copies had rotted.
No wrong bytes pass, since every reader checks the SHA-256. Outputs of up to 64 KiB, those of a batch, and copies between nodes are checked by SHA-256 on arrival.

**Withdrawn.** That was a way to lose an output, so [nodes check the SHA-256 again](bugs/miscalculated-sum-commits.md). This design was last in `81d249f5`.
