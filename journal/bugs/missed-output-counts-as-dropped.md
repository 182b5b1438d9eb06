# An output that was seen to be missing, and then lost, counted as delivered

Found by a model tester, by reading. Shown only in virtual time.

**How it showed.** A look missed an output's files, and both its nodes were destroyed before it was delivered again. The campaign ended complete, with the output `dropped`.

**Cause.** An owed output with no copy counts as delivered if a manifest lists it, and any delivery counts as a look.

**Fix.** Where a look comes before the drop, such an output is read at the destination. If it is not there, it is `not_found`.

**Test.** `tests/core/outputs/test_lookout.py`, `test_an_output_that_is_lost_after_a_look_has_missed_it_counts_only_if_it_is_found`.

**Cost.** It is `not_found` too if its owner had taken the files away.
