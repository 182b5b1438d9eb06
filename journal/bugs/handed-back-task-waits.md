# A task that a pilot handed back waited beside a free worker

**Fixed.** A model tester found it under a real Slurm. With `estimate = "8 h"`, the task had not started after five minutes.

**Cause.** Dispatch recognised a new worker by `last_hello_at == now`. That holds in virtual time. A real leader reads its clock once to receive and again to step,
so the task waited for the next round, which is a quarter of the estimate.

**Fix.** The workforce counts the workers that have joined, and dispatch compares the count. A search of the core found one more test of equal times, in `plan/fairness.py`. That one only skips a decay of zero seconds.

**Test.** `test_a_task_that_was_handed_back_starts_at_once_on_the_next_worker` moves the clock between the two calls.
