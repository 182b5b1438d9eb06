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
