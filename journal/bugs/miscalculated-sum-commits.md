# An output with a miscalculated SHA-256 committed, and could never be read

It was known from the design. Its inputs were then deleted.

**Cause.** For speed, nodes checked only an XXH3-128 from the worker's own pass.

**Fix.** Each node reads the draft back, mostly from the kernel's cache, and checks the SHA-256. XXH3 and its private calls are gone. By the earlier measurement this costs 1.6 CPU-s for each GB of large outputs, or about 5% of a job whose outputs are a tenth of its inputs. The receipt also comes a second later for each GB. The whole job was not timed again. A check on only one node would cost half, but uploads race, so neither node knows that its receipt will count. A second pass on the worker would miss a processor that errs the same way twice. Hashing as the bytes arrive would end the delay, and needs OpenSSL's own functions, which not every Python exports. [one-pass-of-sha-256](../one-pass-of-sha-256.md) has the design.

**Test.** `tests/storage/test_outputs.py`, `test_a_large_output_whose_worker_has_miscalculated_its_sum_is_refused`.
