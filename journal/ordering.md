# The order of the reads

The scheduler no longer works this way. [steering.md](steering.md) says what replaced it, and why.

## The problem

One pass takes 66.7 days and the user has 70. A mount with its locates costs about 210 s, so each
10,000 extra mounts cost a day. With one input a task, any order of cartridges will do. With several,
a task's inputs lie on up to eight cartridges, and 1% to 10% of them are strays on any cartridge at
all. The starting design's model took 73.9 days on `scattered`, and the target is 73.

Figures are days on seed 1, a million files, from `bench/schedule.py`. The losers are in
`bench/alternatives/scheduling.py`.

## Options

| Order | `joined` | mounts | `scattered` | mounts |
| --- | --- | --- | --- | --- |
| cartridges in no particular order (`no_adjacency`) | 74.50 | 64,398 | | |
| tasks as listed, reading ahead (`as_listed`) | 70.40 | 24,877 | 72.84 | 45,943 |
| adjacency, a mount for each stray (`mount_for_each_stray`) | 67.78 | 13,886 | 74.33 | 76,952 |
| adjacency, strays read early: chosen | 67.40 | 9,847 | 71.24 | 42,343 |

The third row is the starting design, and comes out close to its model. It used only a third of the
buffer. The rest can hold strays: each cartridge has a dozen, and reading the next one during this
visit saves a mount at the cost of its bytes times its wait. That is a lot-sizing problem. A fixed
horizon was rejected on paper, since one stray would pull a whole cartridge forward with it. So
visits are merged in order of bytes times wait, until 40% of the spare room is used.

The list order was a surprise: with the same merging it meets the `scattered` target by itself. It
loses because four streams share each cartridge, and a list follows one at a time. It stays as the
fallback, because it needs the least room.

## What went wrong afterwards

**A rehearsal of `joined` took 70.1 days, where the simulator took 67.1.** Its trace had 32,375 mounts.
On the cluster the campaigns had arrived smallest first, a second apart. Cartridges were ordered
strictly by the longest active campaign that wanted them, which tore the stripes apart, so the sweep
had no certificate and the planner fell back on the list. The first guess was that the buffer's
content had ruled the sweep out, and letting the spare room vary along the plan changed nothing
(70.05). Among joined cartridges, seniority is now only a handicap. The same arrivals give 67.36.

**A small buffer with joined tasks ran at a third of the drives' speed or less.** None of the twelve
workloads has that mix. It showed up on `joined --files 100000 --cartridges 600` with the cap lowered.
Shorter visits made it worse, so room was not the cause: near the cursor there are only eight
cartridges, however finely they are cut, and there are 24 drives. The cure was to line cartridges up
by the positions of their shared tasks, read them side by side, and run three such fronts at once.

| Cap | Sweep only (`no_lockstep`) | Lockstep |
| --- | --- | --- |
| 200 TB | 0.957, 985 mounts | 0.963, 1,882 mounts |
| 150 TB | 0.952, 984 | 0.959, 2,032 |
| 100 TB | 0.767, 3,187 | 0.956, 2,418 |
| 70 TB | 0.318, 9,833 | 0.949, 2,857 |
| 50 TB | 0.146, 13,488 | 0.892, 3,800 |

These are the referee's efficiencies. From 150 TB up, lockstep wins only by ending more evenly, which
a longer run would not repay, and it doubles the mounts. So it is used below 0.8 cartridges a drive.

**Lockstep was chosen where nothing lay side by side.** The demo took 64 mounts for 16 cartridges. Its
tasks are neighbours on one cartridge, as `files_per_task` makes them, so each front was one cartridge
wide. Drives ran ahead of each other, and when several cartridges ended together, the next ones took
turns, two files to a mount. Lockstep is now left out if the mean width is under 1.1; the table above
has 8.0. Simulated with files of 2 GB, tasks of 5 s and three storage nodes, in hours and mounts:

| Cartridges, files on each | Drives | Cap | Files a task | Lockstep | Sweep |
| --- | --- | --- | --- | --- | --- |
| 16, 250 | 4 | 80 GB | the demo's | 2.30, 45 | 2.03, 16 |
| 16, 250 | 4 | 80 GB | 7 | 9.22, 549 | 6.06, 44 |
| 48, 1,000 | 12 | 400 GB | 7 | 17.21, 2,871 | 7.87, 54 |
| 96, 1,000 | 24 | 5 TB | 7 | 8.48, 445 | 7.85, 106 |

It is still chosen wrongly if such tasks have strays. With no stronger tie to compare them with, the
strays pass for a stripe, 9 to 23 wide. On the third site, with a share of the inputs shuffled:

| Cap | 0.2% strays: lockstep | sweep | 1%: lockstep | sweep | 5%: lockstep | sweep |
| --- | --- | --- | --- | --- | --- | --- |
| 400 GB | 26.6 | 9.9 | 29.4 | 17.3 | 32.8 | 43.0 |
| 2 TB | 11.0 | 8.2 | 14.9 | 8.4 | 18.1 | 10.5 |
| 8 TB | 9.7 | 8.1 | 11.3 | 8.3 | 11.8 | 8.4 |

A tie's share of its cartridge's files does not tell the two apart: it is 0.5% in `joined` at Helix's
grain, and 0.4% with 5% strays. How well a pair's tasks agree on its shift does better. They differ by 1 to
5% of a cartridge in real stripes and by 20 to 27% for strays, at the median, but the tails overlap. No
rule was built on it.

**`sparse` missed its target, at 0.977.** Each campaign's last cartridges went longest first, but the
last campaign had only a few long ones left. Sorting the end of the whole sweep, at run time and by
what is really left, gave 0.991.

## Priorities

Giving a higher priority every drive (`strict_priority`) finishes `skim` on day 14.3 and everything on
68.99, past the target of 68.3. Its files bring their other readers along, the slots fill, and the
drives wait. With half the drives on the sweep whenever work queues, it is day 17.9 and 68.18.
