# A search of members swelled the leader

A model tester found it at 81d249f5. 100 overlapping patterns took 4.8 GB for 150,000 members.

**Cause.** Each pattern's rows were kept until all had been read.

**Fix.** Repeats go after each pattern. The rows count against the thread's allowance, past which a process does the work. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_index_bundle.py`, `test_overlapping_patterns_hold_each_member_once`.
