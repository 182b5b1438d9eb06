# `collect` says that outputs stay whose files it has already removed

**Ended** by [holding the successors](late-removal-takes-last-version.md), which replaced the code and the tests that are named here.

Found by a model tester, on real processes, in one run. It is open.

**How it showed.** The successors of 16 outputs were lost during a slow removal. `collect` said "16 do NOT leave", and 10 had left.

**Cause.** An order that fails or lapses does not say how far it got. The look before its repeat spares all its outputs, and `collects_stopped` counts them.

**Not tried.** It came too late for a fix and a tester. The answer would have to name the outputs that were removed, and a lost answer would still leave the leader in doubt.
The files that left had been removed while their successors stood, so the fault is in the count.

**Test.** `test_a_collect_counts_as_stopped_only_the_outputs_whose_files_stay` in `tests/core/outputs/test_lookout.py`, expected to fail.
