# `wait` never ended for a parent whose step was failing

Found by a model tester, on real processes.

**How it showed.** A `with_raw` step had a typo, and its claims stopped its parent. A `wait` for both went on for ever.

**Cause.** [The first fix](wait-hangs-behind-held-tasks.md) looked behind held campaigns, and not behind those whose tasks all fail.

**Fix.** It looks behind both.

**Test.** `tests/core/views/test_awaited.py`: `a_wait_for_a_failing_step_does_not_hang_on_the_parent_that_it_stops`.
