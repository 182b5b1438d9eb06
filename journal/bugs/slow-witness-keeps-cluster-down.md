# A witness that took over 2 s for an fsync kept the cluster from starting

A model tester found it on real processes. After everything had stopped, a needed witness took 2.3 s for each fsync. There was no leader for 90 s, and `status` named a witness that was up. A running leader gives the same witness 8 s.

**Cause.** The gate waited 2 s for the seal. The seal landed late, so the next try chose a higher one, which needed another fsync.

**Fix.** While the answers are too few, and a witness that had answered the read is missing, the gate asks for the same seal again, for as long as a leader would wait. Only the answers of one round count. A longer timeout for the one call was not taken: a slow witness that is not needed would then hold the founder past its turn of 5 s, and the next one's seal would undo its generation.

**Test.** `tests/consensus/test_gate.py`, `test_a_witness_that_is_needed_may_be_slow_to_seal`, timed out without the fix. The script holds, also with all coordinators up and all witnesses slow.

**Cost.** If a needed witness dies between the read and the seal, the gate says so 8 s later.
