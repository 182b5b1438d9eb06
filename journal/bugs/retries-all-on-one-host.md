# A campaign's last tasks spend all their retries on a host that has just broken

**Fixed** by [blame from evidence](../blame-from-evidence.md). Found by a model tester, on real processes. 0.4.0 has it too.

**How it showed.** One of two hosts broke while the other ran a long task. The last two tasks failed there four times each, and were held with no appeal. `retry` runs them again.

**Cause.** `Blame._is_unproven` always believes the host of the campaign's latest success, however many tasks it has failed since.

**Tried.** Believe that host only while it is among those that are fit for appeals. The tester's script then holds, also with `--control`, and the tests of blame, retries and waiting pass.
It was left out, since neither the trials nor the scheduling benchmarks had been run on it. Bad tasks would be held later, once a busy good host has tried them.

**Tried again,** together with the cures for [a pilot near its deadline](pilot-near-deadline-keeps-task-from-idle-pool.md) and [a busy neighbour](busy-neighbour-lets-bad-hosts-cancel-a-map.md).
`helix`, `urgent`, `stalled`, `slow`, `hold`, `aside` and the ten hard workloads gave the manual's figures on seed 9601, and with this cure alone so did the first nine workloads.
Of the suite's 323 tests of trials, 215 were run and passed. One test had failed in an earlier run at a load of over 100, which was cut off before it said which.
With [a fourth cure](two-bad-hosts-pass-task-by-idle-good-one.md), 544 tests of tasks, pools, bad hosts and planted bugs gave their expected results.
A second model tester then broke it, with no bad host at all. Two bad files at a campaign's end waited for an appeal that was never placed, since a neighbour with `cores = 1` refilled each slot of the other host.
There was no alarm. Without this cure they are held in 10 s, so it was dropped.

**Test.** `tests/core/tasks/test_blame_last_success.py` has the scene, and `test_blame_mixes.py` has the neighbour.
