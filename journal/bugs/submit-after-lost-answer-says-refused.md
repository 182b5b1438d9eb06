# A `submit` or a `redo` was refused on its own next try, though it had acted

Found by a model tester, on real processes.

**How it showed.** The first answer was lost in a failover. Meanwhile the dataset got a file, an input was retired, or the new campaign was cancelled. The call then exited with 2.

**Cause.** A repeat was worked out anew, and compared with what the first copy had made.

**Fix.** A repeat whose first copy has submitted these campaigns only waits for their claims. One of a redo that has since been cancelled gives the first answer.

**Test.** tests/coordinator/test_calls.py, `test_a_submit_is_not_refused_on_its_own_next_try` and the next.

**Cost, and what else was considered.** Such an answer counts the skipped inputs, and does not list them.
