# A campaign's last tasks spend all their retries on a host that has just broken

**Open.** Found by a model tester, on real processes. 0.4.0 has it too.

**How it showed.** One of two hosts broke while the other ran a long task. The last two tasks failed there four times each, and were held with no appeal. `retry` runs them again.

**Cause.** `Blame._is_unproven` always believes the host of the campaign's latest success, however many tasks it has failed since.

**Tried.** Believe that host only while it is among those that are fit for appeals. The tester's script then holds, also with `--control`, and the tests of blame, retries and waiting pass.
It was left out, since neither the trials nor the scheduling benchmarks had been run on it. Bad tasks would be held later, once a busy good host has tried them.

**Test.** `tests/core/tasks/test_blame_last_success.py` has an expected failure.
