# Rehearsing Helix in full

## The problem

The 20 million files had run in the simulator, and against real coordinators with load generators. Neither
has real storage nodes, a real library or 29 million real outputs, and neither runs for long enough to
show a slow leak. The rehearsal takes nearly two hours, so a fault in its second half costs a whole run.

## Options

| | |
| --- | --- |
| Fewer and larger files, over the same ten weeks | Done first: 100,000 files reach 0.9943. It proves the schedule, and nothing about size |
| All the density for a twentieth of the time | Done first too: a million files on 300 cartridges. It proves the rate, and nothing about growth |
| The whole, on the last revision, on an idle machine | Would have stopped all other work for two hours |
| The whole, on the revision at hand, on cores of its own | Chosen. The price is that it has not run on what came after `ad374cb` |

Priorities had not protected timed runs from other work. Giving the rehearsal 14 cores, and everything
else the other 18 and a folder in memory, did: the machine's load passed 100, and the only election was
the one that we caused.

## What it showed

It passed at the first attempt.

- The leader's own memory was 2.55 GB after 8% of the tasks and 2.77 GB at 50%. Its successor ended at 2.55 GB.
- We expected the disk to run out. The coordinators' folders grew by 110 MB each in one early minute and a
  half, which would have made 7 GB each. Later the whole run grew by about 230 MB a minute, and fitted.
- We expected the three kills to cost a few seconds. They cost all 30, because they came together. A new
  leader orders no read until it has heard every storage node or written it off, since the missing node may
  hold the files, and reading them again is what a failover must not do. The drives had an hour's reads
  queued, which at this scale is under 4 s. At real speed the wait is at most 75 s of that hour, so the rule stays.
- Checking took 12 minutes after the last commit, and the referee 2.5 more.

That run, on seed 901, took 67.65 days, for an efficiency of 0.9866, with 2.3 GB mapped by the leader. A second, of
`dd81c01` on seed 2001, took 67.73 days (0.9854). A third, of `67b411f` on seed 3001, took 67.86 (0.9835), and is the
one in the manual. None had a violation. Without the outage's 0.35 days the first two would be at 99%, and the third at 98.9%.
Each was slower than the last. With one run and one seed for each revision, we cannot say whether that is the code.

## The highest time scale

On an earlier revision, scales of 1,500 and 2,000 had ended 5% late, and we blamed the least wait for a
duplicate. [That was wrong](absent-nodes.md#rehearsals-that-end-late). With a cheaper core and cores of
their own, the same scales ended 0.3% and 1.9% late. Both things changed at once, and the seeds too, so
we cannot say which it was.

A scale of 3,000 was 1% late. Its seed has a long tail, which could hide a delay, but the two campaigns
without that tail were under 1.5% late too. At 4,000, which asks for about 20,000 commits a second, all
three were 8 to 13% late. We did not profile it.

## With steering

A fourth run, of `6ab74a3` on seed 9301, took 67.89 days (0.983), with no violation. The simulator gives 67.4 for that site. Reads went on through the three kills: no report showed fewer
than 20 drives reading. 1,378 copies were lost with the node, and read again. The machine's load was 50 to 120 throughout, with the rehearsal at a higher priority, so we cannot say how much of the half day is the code.
