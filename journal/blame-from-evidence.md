# Blame from evidence

**Problem.** `Breaker` had 26 fields, and served both hosts and campaigns. Appeals, invitations, spared hosts, pardons and a new leader's own rules had each been added for [one scene](bad-hosts.md).
Five known issues about hosts were open. Two cures had been dropped, since dispatch could not wait for a slot on a chosen host ([one](bugs/retries-all-on-one-host.md), [two](bugs/busy-neighbour-lets-bad-hosts-cancel-a-map.md)).

**The model came first.** `bench/blame.py` plays every small mix on the real core. A mix has one sound host and up to three others: bad, slow to fail, bad for this campaign only, broken after one task, or sound.
It has one of seven sets of sound and bad tasks. The sound host is idle, runs a long task, or is refilled by another owner. In half of the mixes the leader changes after every third failure.

**Decision.**

1. The catalog has one `Evidence` table for each campaign: each host's latest success, and its first four losses since. `Committed` and `Failed` fill the table.
2. `verdicts.py` has three pure functions. A failure is charged once its host has since succeeded. A task that has run out of tries with no such failure runs on each other host, up to eight, and then on any host in a better state.
3. A reservation names up to 16 workers. No attempt goes to wait on those, so a slot comes free, and dispatch serves the reservation first.
   It serves a task before its hold, a tripped campaign's probe, and a task that unproven hosts have set back.
4. A bar no longer forgives a failure. It excuses the failure, which then still counts as a try. So the search ends with no count of pardons.

| `bench/blame.py 3`, 2,310 mixes | before (9fddc485) | after |
| --- | --- | --- |
| a sound task is held | 286 | 0 |
| not settled in 6,000 s | 175 | 9 |
| a small campaign's task has over 16 attempts | 19 | 0 |
| right | 1,830 | 2,301 |

No rule was tuned on a mix. The parts were not measured one by one.
In [the trials of blame](trials-of-blame.md), the five seeds that were expected to fail now pass. So do the fresh seeds 600 to 749. The old rules failed 14 of 420 other seeds.

**A commit** now writes the table, and no longer the breaker. Alone in a loop, on a busy machine, that takes 0.3 µs where the old lines took 0.5 µs. `bench/leader_cost.py` was not run.

**Open.** In the nine mixes, the breaker has tripped and another owner refills the sound host. Five were named, and all have bad tasks. In the one that was traced, the host's only reserved probe was a bad task.
The host is then no longer clean, so further probes go to the idle bad hosts. A second reserved probe would make this rarer, and would make `wait` slower to report a bad release.

**Limits on a reservation,** each for a scene that had broken an earlier cure (`test_reservations.py`).
Ahead of other work, reservations get one slot of a worker at a time. A worker is emptied for a large task only once the task has waited twice as long as that should take.

**Cost.** A bad task with no later success on any of its hosts runs on up to eight hosts, and not four times, also if it fails slowly. That is so at a campaign's end, and for a lone task.
Its hold waits for a slot on each of those hosts, however long they are busy. In a campaign that goes on succeeding, a bad task still uses only its retries.

**Wrong guesses.**

- That the source would shrink by several hundred lines. It grew by about 225. `Breaker` has 15 fields, but probes, scouts, bars, deaths and setbacks all stay, and the table and reservations are new.
- That a failure could wait unplaced until the table had it. The rule for unusual failures voids the attempt in between, which queued the task again with no failure counted, for ever. The task is now parked at once.
- That a large task could wait on the reserved worker. Dispatch gives no worker a task that does not fit, so the task went back to the bad host.

**What is not in the catalog.** A host's results with other campaigns, its bars, and the streak that trips a breaker. They decide whom to ask first, and whether to ask a ninth host. So a failover can change a verdict only beyond eight hosts, or where the owner allows no retry.
A new leader holds no task for want of further hosts until the workers' grace is over.

**Limits that no evidence lifts.** Eight hosts that have worked and then all break look like a bad task. A final exit code on a host that fails everything looks like a bad host, so that hold waits for a good one.
