# The room kept for a campaign that could not run stopped a healthy one

A model tester found it on real processes. The two shared no file, the sick one had none on disk, and 68% of the
buffer was free.

**Cause.** The guard keeps the whole need of the first task of the fixed order free, and that order never moved past a
task that could not run.

**Fix.** When drives wait for room and that task is blocked, the next plan tries the fixed orders with all blocked
tasks at their end: those that are held, need a closed cartridge, or belong to a stalled or hung campaign. If one is
proven from what is on disk, the tasks are recorded in `OrdersProven`, before any read that rests on it. Every leader
tries the orders both with and without them last, so it finds the proof whatever has become of them since. `retry` and
`resume` need no new one.

**Test.** `tests/core/plan/test_blocked.py`,
`test_a_sick_campaign_that_is_first_in_the_fixed_order_stops_no_other`. It fails without the fix. The tester's script
now holds, with its trigger and without.

**Cost.** A stored field, and a second plan while the first task is blocked. If the sick campaign's files on disk
leave no such order, the others still wait.

**On the way.** Putting whatever is stalled last, with no record, was suggested. Stalling is soft state, so the next
leader would not have found that order.

**With all of the scheduler's fixes.** `bench/schedule.py` met 12 of 12 targets, and `--hard` 10 of 10, on seed 1:
`helix` took 67.3 days, as before. That run came before four small later fixes. The leader's CPU time was not compared.
