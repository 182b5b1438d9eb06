# An idle simulation woke for mirrors without end

A slow test timed out once the simulator had mirrors. It took over a minute for what had taken 4 s.

**Cause.** A step that does not search for hot files asks to be woken for the next search. A search's own turn can have a second step, which then asked again.

**Fix.** Only a step that is later than the last search asks.

**Test.** `tests/cli/test_simulate.py`, `test_a_week_of_failures_is_not_stuck_if_a_retry_will_succeed`, by its time limit.
