# `wait` hung for the sharer of a campaign that refused outputs had stopped

Found by a model tester, on real processes.

**How it showed.** The first was `held`, and the sharer's wait did not end.

**Cause.** The first's reason did not say `blocked`, which its sharers go by.

**Fix.** It does.

**Test.** `tests/core/views/test_awaited_steps.py`: `it_ends_if_outputs_with_files_in_their_way_fill_their_part_of_the_area`.
