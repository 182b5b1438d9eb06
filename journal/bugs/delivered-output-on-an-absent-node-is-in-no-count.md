# A delivered output whose last copy was on a written-off node was in no count

Found by seed 145 of the trials, after other fixes had shifted its timing.

**How it showed.** `outputs_degraded` was zero and there was no alarm, so the trial took a rack down. The output's only copy on the nodes was in it. The destination had the file.

**Cause.** An output with no copy in reach is not degraded but `out_of_reach`, and that count leaves delivered ones out. So the count fell when the last holder was written off.

**Fix.** Such an output stays degraded until that node is back or destroyed.

**A wrong guess.** The record of [uncharged failures](failover-forgets-uncharged-failures.md) was suspected, but the seed fails without it too.

**Test.** `test_a_delivered_output_stays_degraded_while_its_holders_are_written_off` in `tests/core/outputs/test_keeper.py`, and that seed.

**Cost.** None.
