# Admission: room, gridlock and stalled campaigns

The scheduler no longer works this way. [steering.md](steering.md) says what replaced it, and why.

## The problem

Promise 1 forbids eviction, so every mistake in admission is permanent. Two things can stop the
drives: half-complete tasks that fill the buffer, and a campaign that has stopped taking its files.

Figures are days on seed 1, from `bench/schedule.py`. The losers are in
`bench/alternatives/scheduling.py`.

## When to take room

| | `helix` | `tight` |
| --- | --- | --- |
| for a whole visit, before the mount (`reserve_whole_visits`) | 67.16 | 160.54 |
| a little ahead of the head: chosen | 67.21 | 67.20 |

The starting design takes room at a file's first byte. Ordering an eighth of the free room ahead costs
nothing measurable, and lets the leader account for every byte on every node by itself.

## How far to stray from the certificate

| | `joined` | Gridlocks on 300 tiny sites |
| --- | --- | --- |
| read only in the plan's order (`strict_prefix`) | 1,244 | not run |
| read whatever has room (`no_certificate`) | 67.39 | 73 |
| read early within the certificate's slack: chosen | 67.40 | 0 |

A strict prefix with late reservation keeps one drive busy. Ignoring the certificate never gridlocked
at Helix's size, even with a cap of 50 TB, and was up to 3% quicker on the `wide` and `stormy` shapes.
The certificate earns its keep where the buffer holds a few tasks, as on a first try with a folder of
ordinary files.

## A certificate that the next leader can find

The plan is soft state, and logging it would take 80 MB at full size. But the sweep depends on how far
the work has come, so a new leader may not find the old order. The rule became: follow an order that
depends only on the declared tasks, or leave free all the room that such an order needs. The argument
was right and the code was not. Seeded trials found these gridlocks, one in a few hundred seeds:

- The fixed order changed when a campaign finished. The campaigns that it is built over are now in the
  catalog.
- A campaign was accepted on an order that depended on its neighbours, and then queued for ever.
- While a node was away there was no proven plan, and following the least bad one led to a dead end.
  The scheduler now keeps to a plan for the full buffer, as far as room allows.
- Held tasks were left out of the plan, and had no room when retried. They now stay in it, last.
- Undraining a node made the shares smaller and the gaps larger. A certificate now covers both splits.
- Lost copies were read again in any order, and then a large one fitted on no node. The largest now
  goes first.

A few in 10,000 seeds remained, all with a cap of a few files. Patching them one by one had run its
course, and [gridlock.md](gridlock.md) tells what replaced it. The table above is from before that.

One seed in 10,000 broke promise 1. A new leader heard of a queued read before it heard of a staged
copy of the same file, and deleted the staged one as the spare. A whole copy now always wins.

## Budgets

| | `stalled` | `hold` | `survey` in `hold` |
| --- | --- | --- | --- |
| first come, first served (`no_budgets`) | 75.87 | 96.55 | 96.55 |
| a share of what is left of a pool: chosen | 67.33 | 77.54 | 35.60 |

Equal fixed budgets were rejected unbuilt: with 100 campaigns they are too small to feed a pool. A
limit in proportion to the free pool gives one stalled campaign much, and the next ones less.

The first version gave every campaign a small floor, and counted only staged files. Twenty stalled
campaigns each got their floor plus a round of reads in flight, and a healthy one then took three
times as long. A stalled campaign now gets nothing once the pool is spent.

When slots set the pace and a cartridge is larger than the buffer, ending visits at the limit cost 16
to 72 mounts for 4 cartridges. Letting them wait, when there is nothing else to read, brought three of
five small sites down to 4. The other two drain too slowly for a drive to wait. Ordering one read at a
time was tried for those, did not help, and was removed.
