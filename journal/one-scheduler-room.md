# Room and slots for one scheduler: limit what can be left idle

Release 0.5.0 has two schedulers, one for productions and one for requests. In a bad week, linked tasks, a crowd and a sick campaign come together.
Then its urgent campaigns took up to 36 hours in place of 3, and healthy requests waited over a day. This entry covers the rules for room and slots of the
scheduler in `bench/model`, which is meant to replace both. [RULES.md](../bench/model/RULES.md) has the rules and the proof, and [PORT.md](../bench/model/PORT.md) the plan for the product.

The design started from a model of 1,040 lines, called *the first model* here. `bench/scoreboard.py` runs and judges everything below.
[The rules for drives](one-scheduler-drives.md) have their own entry, with the results on corners and crowds.
Tuning used seeds 1 to 3 of the bad weeks, about 70 sites below 12000, and seed 1 of the corners. `sky`, `biobank`, `beamlines` and `seismic` are new bad weeks, written before any rule was changed.
Tuning runs skipped the referee. The rules for drives changed meanwhile, so compare figures only within a row or a table. One run's days vary by about 2% with any small change.

## Results on fresh seeds

These are seeds 101, 102 and 103, and sites 12000 to 12099. Each ran once, under the referee, on commit 2f9e63bb. **The model had one violation:** without the choice, it queued a late production for over a day on site 12071.
Release 0.5.0 queued requests for too long in all three runs of `biobank`, and on 4 of its 24 sites. The model has no storage nodes and no failover, and it decides without delay, so it has an advantage that the port will lose.

| Week | | Pace | p99 stretch | Longest urgent campaign, hours | Most over its calm time |
| --- | --- | --- | --- | --- | --- |
| target | | 1.15 | 2 | | 2 |
| `trains` | 0.5.0 | 1.26, 1.28, 1.23 | 1.3, 1.4, 1.2 | 21.0, 18.6, 20.6 | 5.1, 7.8, 9.8 |
| | model | 1.11, **1.16, 1.16** | 1.3, 1.3, 1.2 | 3.1, 2.5, 1.9 | 0.8, 1.1, 0.9 |
| `weather` | 0.5.0 | 1.32, 1.28, 1.29 | 35.4, 62.8, 65.1 | 30.4, 26.9, 32.5 | 8.7, 8.7, 9.8 |
| | model | 1.10, 1.11, **1.19** | 1.5, 1.4, **14.5** | 3.0, 3.0, 2.7 | 1.3, 1.0, 1.0 |
| `sky` | 0.5.0 | 1.41, 1.46, 1.50 | 1.3, 1.2, 1.4 | 25.4, 54.8, 34.6 | 16.9, 12.7, 15.7 |
| | model | **1.25, 1.27, 1.25** | 1.3, 1.4, 1.3 | 1.5, 1.8, 2.0 | 1.1, 1.1, 1.0 |
| `biobank` | 0.5.0 | 1.06, 1.05, 1.08 | 1.3, 1.4, 1.3 | 5.4, 4.6, 8.3 | 1.9, 1.1, 2.8 |
| | model | 1.00, 0.98, 0.98 | 1.3, 1.3, 1.3 | 2.8, 3.7, 3.6 | 1.0, 1.1, 1.3 |
| `beamlines` | 0.5.0 | 1.23, 1.10, 1.15 | 1.4, 11.4, 1.5 | 4.8, 3.9, 4.5 | 1.2, 1.4, 1.0 |
| | model | **1.20**, 1.06, 1.10 | 1.2, 1.2, 1.3 | 1.8, 2.5, 2.0 | 1.0, 1.0, 1.0 |
| `seismic` | 0.5.0 | 1.32, 1.32, 1.32 | 43.2, 41.2, 46.0 | 14.1, 14.3, 11.4 | 5.9, 4.8, 3.7 |
| | model | **1.25, 1.25, 1.22** | 1.4, 1.3, 1.3 | 2.1, 1.8, 1.9 | 1.0, 1.0, 0.9 |

The pace is better than 0.5.0's in all 18 runs, and meets 1.15 in 8. A pace can be under 1, since requests share mounts and reads with the productions. The six kinds of week were tuned on, with other seeds.

| Random sites with crowds | 0.5.0 | Model | With the choice |
| --- | --- | --- | --- |
| Of the first 24: sites where a healthy request waits over a day | 8 | 2 | 0 |
| Of the first 24: days, over 0.5.0's | | 0.991 (0.81 to 1.11) | 0.990 (0.81 to 1.10) |
| Of the first 24: p99 stretch, over 0.5.0's | | 0.45 | 0.34 |
| Of all 100: sites where a healthy request waits over a day | not run | **18** | 0 |
| Of all 100: the longest such wait, hours | not run | 1,493 | 19 |
| Reads for each file, over the model's without the choice | | | 1.008, and 1.069 at most |

Ratios are geometric means. The choice also shortens the productions: to 0.97 of their days in the mean, and 0.48 at best. With the choice, 7 sites still have a wait over a day, for a request that counts as sick itself.

| Miss | Cause |
| --- | --- |
| `weather` 103: stretch and pace | The sick training kept 50% of the cap, pins 15%, and the storm's files 28%. The storm was served in 2.7 hours, and its files took the room of the later requests. The wait is not forced: a smaller window would avoid it, at a cost in pace. |
| `seismic`: pace | No schedule reaches under 1.15; see below. The drives idle for 15% of the week, and mounts take 11%. |
| `sky`: pace | On seed 1, mounts and locates take 20% of the drives. The fields are interleaved, and the slowed stacking reads half of them, so a cartridge is swept about five times. A late pass adds 7% of reads, which the bound leaves out. |
| `trains`: pace | On seed 1, late campaigns add 8% of reads, which the bound leaves out. |
| `beamlines` 101: pace | Not traced. On seed 1 a beamline that its slots limit ended half a day after the drives. |
| Calm `beamlines` 102 and 103 take 13% and 8% longer than under 0.5.0, and calm `trains` 1 to 3% | On `beamlines` 102 the last beamline is fed too late, and runs on its slots for 0.8 day. The other twelve calm weeks are 1 to 8% faster. |
| In the mean, productions end 23 to 31% later than under 0.5.0 in `trains`, and 9 to 20% later in `biobank` | Not traced. Campaigns that share a sweep probably end together, where 0.5.0 ends the small ones first. The other four weeks have 0.92 to 1.03. |
| Sites 12013 and 12017 take 11% and 9% longer than under 0.5.0 | On 12013 one paired production is always at its window, and mounts take 18% of the drives. Site 12017 was not traced. |
| Waits over a day without the choice | They are not shown to be forced; see below. On the tuning sites that were traced, requests met the ceiling on pins, which protects the productions' pace. |
| Site 12071 queues a production for over a day, without the choice | Not traced. A newcomer waits while pins and its line's width pass the cap, and nothing drains the pins for it. With the choice the site has no violation. Tuning sites 10236, 11005, 11015 and 11024 were cut off for CPU time without the choice, and were not run again. |
| Sick requests can delay their own group's healthy requests for the same pools | They share one backlog limit. With 15% of `weather`'s requests broken, one healthy request had a stretch over 2. |

## How the causes were found

A line for every few hours showed the pins, debts and backlog of each campaign, with the commonest refusals. It showed four separate causes.

1. **A newcomer had to earn its room.** That rule protects the site from a row of campaigns that fall sick. It also held an urgent campaign to 2% of the cap beside a sick one, for 17 hours.
   A campaign that is smaller than the buffer cannot do much harm, so requests are now exempt.
2. **Whatever a campaign has open turns idle when it falls sick.** In `weather`, the training had 62% of the cap at that moment, of which 5% was backlog. So limits on backlog did little.
   Tasks that waited for tape filled whatever room there was, without reading any faster.
3. **Sweeps made pins that nobody would use.** Each pin was then tagged with its maker. In `weather`, 19% of the cap was read for the regridding, during the training's own sweeps, after the training's task on the same file had been refused.
4. **A flood of requests had no limit.** Each request was small, so 150 requests for a dead pool filled the buffer of `biobank`.

## What each rule gains

Each row switches one rule off, or shows the step at which it came in.

| Rule | Where | Without | With |
| --- | --- | --- | --- |
| Requests need not earn room, and may pass sharers up to 7/8 of the cap | `trains`, `sky`, `biobank`: urgent hours | 17.6, 9.2, 22.9 | 2.0, 1.6, 2.2 |
| Ceilings of 92% and 98%, in place of 75% | `weather` and `seismic`, two seeds: urgent hours; pace | 15.3; 1.183 | 2.1; 1.205 |
| The window of 55% | the same: p99 stretch; urgent hours; pace | 38.6; 15.2; 1.235 | 1.36; 2.1; 1.205 |
| Its floor is an eighth of the cap, and not of the usable room | `weather`, three seeds: pace | 1.18, 1.18, 1.17 | 1.16, 1.14, 1.13 |
| Earning grows with the cube, once it passes the free room | `weather` 1 and 3: pace | 1.18, 1.09 | 1.11, 1.09 |
| No pin for a task that a sharer holds up | `weather` 1, when it came in: pace; urgent hours | 1.22; 25.5 | 1.12; 3.0 |
| The same, on later code | `weather` 1 and 2: p99 stretch; pace | 6.8, 1.5; 1.22, 1.14 | 1.4, 1.5; 1.19, 1.19 |
| No pin for a campaign that has no room | `weather` and `seismic`, two seeds: pace | 1.219 | 1.205 |
| Early reads stop at a 16th of the cap where there are requests, and not at 40% | the same | 1.214 | 1.205 |
| One backlog limit for a group's requests | `biobank`: pace; p99 stretch. The first row's change is included | 1.25; 94 | 1.04; 2.9 |
| Half the backlog limit before the first commits | `biobank`: urgent hours. `newcomer`: `reco`'s end | 3.1; 15.2 | 2.2; 14.8 |
| A stalled campaign's own reads stop early | `newcomer`: `reco`'s end | 15.9 | 15.2 |
| Room is kept for the production with the shortest tasks | `crush`: `reco`'s end, with nothing, 1/8 and 3/16 of the cap | 72.7 | 27.5, 22.3 |
| A group's share of the ceilings | `seismic`, plus one group that asks for a buffer's worth during the sickness: the others' p99 stretch; urgent hours | 47.5; 10.2 | 6.5; 1.5 |
| Relief by closing gaps | site 11008: longest wait in hours. Sites 10021 and 10224 with the choice: days | stuck; 24.6, 34.6 | 5.8; 21.2, 31.3 |
| The same, against the first model's relief of one task at a time | site 11008: longest wait in hours | 160 | 5.8 |
| Requests take pins to half the cap, and not 62% | sites 10021 and 10224: drives idle; days | 60%, 56%; both cut off | 40%, 36%; 30, 38 |
| The choice | sites 10021 and 10224: longest wait in hours; days; reads for each file | 638, 603; 30, 38; 1.01 | 3.3, 4.3; 21, 31; 1.03 |
| Pins may reach two thirds while a fifth of the cap is free | site 11000: longest wait in hours; days | 147; 28.3 | 4.7; 27.9 |
| Pins out of turn stop at three quarters of what the width leaves | site 10021: days; hours queued | 32.7; 1.8 | 26.2; under 1 |
| One more order is tried for the line, by each task's least read inputs | site 10224: width; end | 19%; requests queued, and cut off | 8%; 39 days |

Three small changes were not measured alone. Only a backlog beyond a campaign's running tasks counts as stuck. An attempt that began before a row of failures does not end that row.
A campaign of a few tasks and no commit gets a duplicate after 3 hours, since one straggler made a request wait 32 hours on site 11041. The first model's rules for passing held-up tasks by, and for keeping room, were not switched off again.

The high ceilings cost 2% of pace: an urgent campaign's files then stay for the sick campaign, in room that the others would stream through. That is the price of the waits.

## What failed

| Idea | Result |
| --- | --- |
| A fixed window of 40% of the cap, pins included | Pins filled the window, and `weather` crawled for 80 days. The window is now a part of the room that pins leave. |
| Fewer pins for all sweeps, at 15% in place of a third | Sweeps fell back to the line's order. Mounts took 20% of the drives in `seismic` in place of 13%, and pace went from 1.25 to 1.36. |
| A small budget for pins that other campaigns' sweeps make | `weather` went from 1.22 to 1.13, but `trains` from 1.10 to 1.17. Its four campaigns pin files for each other all the time, for minutes. What matters is whether the pin's task can open. |
| The window applied to sharers too | No gain in the mean, and more holes in sweeps. |
| Refusing pins that the line needs much later | No gain on four sites, and `seismic` was worse. |
| A floor under the backlog limit, at 70% of the usable room | `sky` 1.29 to 1.34, `beamlines` 1.26 to 1.30. |
| Keeping a 32nd of the cap free for requests | No wait changed, and site 11010 took 36.9 days in place of 33.5. |
| A fifth in place of a third for a sweep's pins, after relief came in | Site 10000 gained 2%, and `seismic` went from 1.23 to 1.30. |
| A floor of an eighth of the cap under healthy requests' backlog limit | No change with 15% of the requests broken. |
| A least window of a quarter of the cap | Under 1% of pace. |
| Counting a request's overlap with each production exactly | No change, even for an urgent campaign of 55% of the cap. |
| Slots by each group's share at the moment | A team with a share of 1% is over it with one task. On site 10007 the p99 stretch went from 2.5 to 16. With shares over a day it is 1.8. |
| Shares over a day in a pool of a few slots | Site 10003 had waits of 130 hours. A grace of three slots brought that to 9. |
| Counting a quarter of all that a group's requests hold, in place of its excess | The greedy group still took the whole ceiling. |

Two wrong guesses took longest. The first was that the window cost the random sites their pace: with the window off, five of them ended within 1% of the same day.
The second was that refusing the pins of far strays would end the old pins. As many lay beside holes that sweeps had left, or belonged to a campaign without room. Freeing old pins, whatever made them, worked.

One idea was not built: taking back the debts of a campaign that falls sick. Other campaigns' open tasks need most of those files, and it would add a durable fact.

## Which waits the promise forces

**Beside a sick campaign.** Every file that is read for a request, and that the sick campaign has yet to use, stays until the sickness ends. So a wait is forced when those files, with the sick campaign's running tasks, pass the cap.
In `weather` they come to about half of it, and no wait is forced. The greedy group above asks for a whole buffer, and some of its waits are.

**Beside a chain of tasks.** `bench/forced.py` finds the least that must stay on disk if every request is served within a day, as a minimum cut. It grants foresight, and charges nothing for mounts or slots.
A bound over the whole cap would prove a wait forced. No site that was tried has such a bound: it is 38% of the cap on site 10021, 5% on site 10224, and at most 14% on the first eight fresh sites with a wait over a day.
The bound is weak, since it leaves out sickness, slots and late productions. But the target of only forced waits is not shown to be met, and is probably missed. The choice ends those waits.

**Pace.** In `seismic` the sick campaign reads every file, and is broken for 0.8 day. The drives can read one buffer meanwhile, which takes 0.19 day. So no schedule has a pace under 1.15, and one that leaves room for requests has more.

## The choice

`keep_for = "started"` is recorded for a campaign or for the site. A *started* task is an open one. A campaign that has chosen it, and that is backed up, does not open the tasks that a request's files would complete.
Up to a 16th of the cap of such files is kept, since requests often ask for the same files. The model evicts only files that were read for requests: files read for a production would be read again without limit.

The referee sees no open tasks. So it checks that each campaign which loses a file has made the choice, that none is running an attempt on the file, and that another campaign claimed the file when it was read and is done with it.
It does not check that room was short. Random tiny sites found two ways in which the model broke the third condition: a request's sweep had booked other inputs for another campaign, and a request had stepped aside.
