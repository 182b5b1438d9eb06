# A share that died in mid-campaign never got its earlier outputs again

Found by a model tester, on real processes.

**How it showed.** A delivery found it unmounted. After a new one was mounted, `wait` exited with 0, and a delete took the last copies.

**Cause.** Only a look told the leader that a share with no mark was gone.

**Fix.** A delivery does too.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_delivery_that_finds_a_share_gone_puts_the_earlier_ones_in_doubt`.

**Cost, and what else was considered.** Only a node's first report counts. Otherwise one node that lacks the mount would undo the others' deliveries for ever. It still costs one reading back for each leader.
