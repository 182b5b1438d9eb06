# Steering the drives, instead of planning their order

This replaces the designs in [ordering.md](ordering.md) and [admission.md](admission.md). Figures are days in the
simulator, judged by the referee.

## The problem

The first scheduler reached 99.4% of the bound on Helix. On the ten sites of `bench/hard.py` it was up to four times
late, and it refused one. Their causes looked unrelated: an idle GPU pool, a conditions file, a stream of small
requests. But all came from one decision. The planner fixed an order of all reads, and proved that this order fits the
buffer. So:

- The order could not know run times, which show only later. Whoever came last in it starved, idle pool or not.
- Any departure from the order spent the proof's slack, so a campaign over budget had to block whole files.
- An arrival needed a new order, which left the old one's half-complete tasks on disk.

The proof against gridlock never needed that order. The guard has its own ([gridlock.md](gridlock.md)).

## Two designs

Both take their weights from `core/plan/shares.py`: the shortest campaign first, except for one that its own slots hold
back; priority as a factor; deadlines.

**A, the plan with shares on top** (`bench/alternatives/planned_shares.py`). The order and its proof stay. A campaign
that deserves it may jump ahead, within the slack. It is 130 lines on the old scheduler, and keeps everything that was
good on Helix.

**B, steering by debts.** The plan is only an index. A free drive asks whom it should work for, and then which cartridge.
A task with several inputs is started whole, by booking room for all of them, and its unread inputs become debts. Debts
are state of the buffer and not of a plan, so an arrival abandons nothing. Every booked byte is charged to each campaign
that claims it.

Seed 8101, which nothing was tuned on, and 200 random sites of `bench/sites.py` (1000 to 1199). Bold misses the target.

| | target | 25bf687 | A | B |
| --- | --- | --- | --- | --- |
| `trickle` | 41.5 | **70.4** | 40.3 | 40.2 |
| `nights` | 42.5 | **47.4** | **47.3** | 41.4 |
| `outranked`; its `reco` | 42; 31 | **55.3**; 27.9 | 40.2; **32.9** | 40.3; 29.7 |
| `dominoes`; its `reco` | 44; 41.5 | **60.5**; **60.5** | **54.3**; **54.3** | 43.3; **42.3** |
| `conditions`, `reco` | 27 | **69.9** | **69.9** | 26.4 |
| `overlap`, `reco` | 17 | **32.1** | 16.2 | 16.2 |
| `interrupted` | 16.5 | **28.1** | **27.7** | 15.0 |
| `latepass`, `reco` | 18 | **27.2** | **27.2** | 16.4 |
| `latecomers`, mean end | 16.5 | **40.0** | 15.5 | 15.5 |
| `survey` | 42 | refused | 40.2 | 40.3 |
| `helix` | 67.5 | 67.1 | 67.1 | 67.4 |
| `scattered` | 73 | 71.2 | 71.2 | 72.6 |
| random sites over 3% behind the best rival | 0 | | 52 | 23 |
| the worst of them, times that rival's days | | | 13.2 | 1.43 |
| random sites with no result | 0 | 2 | 11 | 0 |

B's named rows are from da6999a, and its random sites from 9059934. A's runs were cut off at 120 CPU-seconds, which may be why some have no result.

A cures what is only a matter of who goes first. It cannot cure `interrupted`, `conditions` or `dominoes`, where the order
itself is the trouble. B was chosen, knowing that it had to earn back what the planner did well on linked tasks. That took
most of the time.

## What went wrong on the way

The first prototype of B met eight of the ten targets, which was misleading: the hard sites have few linked tasks.
Seed 1 throughout.

| Symptom | First guess | Cause, and cure |
| --- | --- | --- |
| `outranked` 47.65 | the priority factor is too strong | The drives waited for the low-priority campaign's few slots. A campaign's slots now weigh more, the more drive time each keeps busy: 40.29 |
| `latepass`, `reco` on day 20.02 | | Visits took the late campaign's second reads along. A drive now goes first where older campaigns are served: 16.75 |
| `scattered` 79.39 | lists are simply worse | A task's home was taken from one input, which was often a stray, so the campaign looked unsweepable and was listed. The home is now where most of the task lies |
| `joined` 69.31, 17,447 mounts | too little is read early | The buffer was always "pressed", so debts were paid at once and broke the order of the sweep. With debts left to the sweep while cartridges fit whole: 67.37, 10,417 mounts |
| random site 56: 65.6, where the first scheduler took under 17 | a guard that is too strict | Files read for tasks that had not started clogged the buffer, and nothing counted them. They became *stakes*, with a limit, and due tasks start in the guard's order so that one front gets the room: 16.8 |
| random site 64: 84, against 48.3 | | Stakes had taken what the guard allows, and due tasks only added more. The starter now follows the guard's own front then: about 38 |
| mosaics (`tiles`) 14.82 against 12.8; local links 13.61 against 11.27 | | Small debts waited for ever behind useful ones, and held their tasks' other inputs. Weighing a debt by its age gave 13.1 and 11.09 |
| a newcomer ate a healthy campaign's room | | The reserves promised more than was free. They are now given out from what is free, the larger campaigns first |

## Tried and dropped

- **Taking back a stalled campaign's queued reads.** The freed room reopened its gate, the reads were ordered again, and
  the simulator looped at zero time. Those reads are within its charge anyway.
- **Counting campaigns that ride along when judging who is critical.** No gain on 100 sites, and site 44 got worse.
- **Planning again whenever a campaign was held back.** It hid the stakes problem and cost CPU.
- **Tuning.** Each constant was halved and doubled, one at a time, on sites 0 to 99. The geometric mean against the best
  rival stayed between 0.992 and 1.001. Two settings mattered for one site: with no room kept for linked tasks, or whole
  cartridges only up to half the buffer, site 64 took 1.74 and 1.36 times its rival's time. So what remains is in the
  design, and not in the numbers.

Overbooking room for listed campaigns was thought of and not built.

## What each rule is worth

Each was turned off by itself, on the ten hard sites with seed 8101, at da6999a. Only new misses are listed.

| Without | Misses |
| --- | --- |
| critical campaigns | `nights` 46.5 |
| priority as a mild factor (1,000 instead of 16) | `outranked` 55.4 |
| taking a drive from a well-served campaign | `outranked`, `reco` 31.9 |
| reading minor files early | `conditions`, `reco` 27.8 |
| reserves | none, but `dominoes`' `reco` goes from 42.3 to 42.8 |
| caution, favours, spilling, the limit on stakes, or tight fronts | none |

The last row was a surprise. On these sites the rules cover for each other. The limit on stakes and the fronts came from
random sites. Caution, favours and spilling were not turned off there in this run, and are the first to try deleting.

## Overtaking: built, landed and taken out

On site 1, urgent requests waited six days, with their reserve unused, because a long pass always had tasks due and so nobody
might start a new one. The cure seemed plain: a short or urgent campaign may start its own tasks out of turn, within its reserve
(6ba0151). The waits fell to hours, and the 100 tuning sites were no worse.

On fresh sites it was a disaster twice in 200. The files that the overtaker shared with the pass stayed as the pass's stakes, until
they were 95% of the buffer and the drives read 1% of the time. The guard kept a way to finish, one task at a time. Bounding it:

| Overtaking allowed | site 1130 | site 1131 | site 1 |
| --- | --- | --- | --- |
| never | 19.08 | 21.64 | 21.79 |
| up to the stakes' limit | 25.44 | 21.81 | 21.85 |
| 3% of the buffer past it | 26.62 | 22.45 | 21.84 |
| 10% past it | 28.77 | not finished in 55 CPU-seconds | 21.84 |

Site 1 no longer needed it. The same day's runs had `joined` at 67.9 to 68.1 on three fresh seeds, over its 67.8, and the limit on stakes
was raised from 0.45 to 0.6 of the room, with half the price for early reads. That was chosen on seeds 1 to 3 and sites 0 to 99. It
cured site 1 as well, so overtaking went. Sites 1000 to 1199 were thus used for this one decision, and are not wholly fresh.
More early reading is worse, not better: at a factor of 64, `scattered` took 79.4.

## What it cost

These were the costs at 9059934. [fresh-sites.md](fresh-sites.md) traces several of them.

- **Linked tasks on a calm site.** `scattered` takes 72.1 where the planner took 71.2. `joined` is level on two fresh seeds of three, and
  takes 68.7 on the third, with twice the mounts. Steering has a cliff there that the planner did not have.
- **CPU.** Helix in full simulates in 1,374 CPU-seconds against 1,136, run side by side once, and ends on day 67.48 against 67.23.
  That includes all else that the core gained.
- **No fewer constants.** The policy has 59 against 49, and the whole scheduler 117 against 108.
- **`dominoes`.** `reco` ends on day 42.4, not 41.5. The cause was not traced.
- **23 of 200 random sites** are over 3% behind the best rival. Of the worst four, three have a conditions file and one a hot file. Those traced among
  the tuning sites were a healthy campaign held back by caution beside a sick one (49), second reads for a favoured latecomer (19), and one very long task (99).
- **The real cluster is slower than the simulator where campaigns come and go.** At time scales of 4,000 to 9,000, `trickle` is within 0.3%, `interrupted` 4 to 7% late, and `dominoes`
  7 and 12% late. A second there is one to two and a half hours, so planning and the unscaled timers are the suspects. No slower rehearsal has tested that.

## What the trials found

20,000 fresh seeds found four sites that never finished. In three, a waiting campaign was tried again only "after so much of the open work",
and the last plan had overlapped the last commits or deletes. It is now also tried when the buffer has emptied. In the fourth, a campaign first
stood aside while no node had a share, so its wait was zero, and doubled to zero for ever.
