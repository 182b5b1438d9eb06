# One forecast, by replaying the scheduler's rules

## The problem

There were two forecasts. `plan` dealt a fixed plan's mounts to the drives, and `status` had a formula of ten
lines for one campaign at a time. On a live cluster, finish times swung from 47 s to 6 minutes and back, and `plan`
gave 6.6 minutes for an urgent request that took 11 s.

So the measure came first: `bench/forecast.py` asks `status` twelve times during each campaign of a simulation. On
25bf687 (seed 77) the formula was good where one sweep decides everything, and poor elsewhere:

| | Always within 10% | Largest error | Largest swing |
| --- | --- | --- | --- |
| campaigns of over a day | 70 of 76, of which 39 are requests that merely end with the pass | 33% | 59% |
| shorter ones | 0 of 30 | 726% | 741% |

The new scheduler has no fixed plan, so neither forecast could be kept.

## Options

**Run the real scheduler on a coarse copy of the site.** It could not disagree with the scheduler. But a site of
100,000 files took 20 s or more to simulate, coarsening breaks the ties between tasks' inputs, and a small request
would vanish in the grain. Not built.

**A fluid model of rates.** It cannot see that a request on four cartridges can use four drives, or whether a visit
reads a cartridge whole. Those decide most small campaigns. Not built.

**Visits one by one, and tasks as a fluid.** Chosen. The plan already has every cartridge's files in lots by
reader, which is all that a visit needs. The rules for whom a drive works for were made pure functions, which
both call. Slots are a weighted fair division at each of at most 300 steps, and more for short campaigns. The first
prototype had 28 of 31 long campaigns within 10%.

The choice of cartridge, the cutting short of visits and the gates are imitated, not shared: the real ones work
file by file. If those rules change, `tests/core/forecast/test_forecaster.py` and the bench are what will notice.

## What each change gained

Each row compares runs that differ in little else, on the seeds used in development.

| Change | Before | After |
| --- | --- | --- |
| A file that is minor to some task waits for it, unless an express campaign fetches it | `skim` of `joined` 13% early, of `scattered` 12% | 0% and 2% |
| Count as inflow only the visits with reads yet to be ordered, as the scheduler does | `skim` of `sparse` 13% early | 5% |
| Start open visits from their cursors, and know where each campaign's last file lies | requests of `interrupted` up to 126% late, swinging at each look | 43% at worst |
| A crowded campaign holds up another only if what they share does not fit | `plan` on a live cluster: 28 s for a request that took 7 | 6.3 s for one that took 6 |
| Fit run times with the running tasks as lower bounds, and to the sizes of the tasks that are left | 22 of 27 long campaigns within 10%; the worst 33% early | 25 of 27; 14%. The scheduler changed a little between the two |
| Allow for what the drives really deliver | 38% early with a library half as fast as its timing says | within 10% |

## What failed

- **Correcting by the past.** Where the model is wrong it is often wrong by a steady factor, so I expected that
  comparing predicted with real progress would cure it. Of 110 long campaigns, 84% were within 10% with no
  correction; 72% to 77% with one factor for the site, and 65% to 82% with one for each campaign. The best mixture gave
  85%. My reading is that a campaign's progress is lumpy while its end is not, but the trial was rough: it had few
  looks early on. Only the library's speed is corrected, since that is measured directly.
- **Charging the buffer for tasks that wait for a second input.** On the site it was meant for, one campaign went from
  31% early to 15%, and another from 30% to 50%.
- **One limit for all running tasks' bytes.** Three campaigns that wait for room gained (43% early to 14%, at best),
  but short requests were starved in the model, by up to 1,900%. The real scheduler gives out room with the drives,
  by windows, and that is what is still missing.
- **Handing slots over only as tasks end.** 36 against 37 of 81 short campaigns: no gain.
- **Surveying again when a campaign ends.** The scheduler does not, so the model must not.

None of these is kept as code.

## Mistakes

- The measure of the library's speed skipped the rounds in which no file arrived, which are the mounts. It took a
  library that kept its timing for one twice as fast.
- A replay ended a campaign when under a byte was left. At 40 PB a sum is not exact to the byte, so one forecast in
  seven of a long campaign was withheld. The bench counts withheld forecasts, which is the only reason that it showed.
- With 100 campaigns on 8 slots the forecast was far too late for eight of them. The model was right about the rule
  and the dispatcher was not: ties went to the same eight until they ended. They now take turns.
- A large task was called hung for taking four times as long as the small ones that ended first.

## Where it stood

[forecast-errors.md](forecast-errors.md) goes on from here. The target of 10% holds for 37 of 38 long campaigns of the named workloads, but
for 70 of 88 on random sites, and for under half of the requests of some hours. Those that were looked into end with
a tail of one slow task, wait for a drive that the model had given them, or have long tasks with several inputs that
fill the buffer. On a live cluster with four campaigns, one of them a step, forecasts after the last arrival were
within 2 s of ends at 24 to 62 s.

In miniature (`tests/cli/test_plan.py`), `plan` is 11% early for `urgent` and 13% for `scattered`; both have a bound
of 15%.
