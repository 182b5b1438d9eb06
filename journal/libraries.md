# Several libraries behind one buffer

## The problem

The leader knew one tape service, one timing and one number of drives. A laboratory has up to ten libraries, of unlike speeds, which go down one at a
time and for days, and which hold some of the same files. Three things had to stay: every decision with one library, the stored formats, and the proof against gridlock.

## The design

The aim was the least change to the sweep. It already steers each free drive by a mask of cartridges, and it already plans around cartridges that an operator holds.

| Question | Choice | What lost, on paper |
| --- | --- | --- |
| Where is a cartridge's library kept? | In its name, `east:HX0042`. No column, no migration, and equal labels at two sites cannot clash. The leader strips the prefix, so back ends know nothing of it. | A column in the inventory: every reader, index and listing would change. |
| One sweep or one for each library? | One plan, one guard, one set of budgets. The loop that fills free drives runs once for each library, with the others masked, the one with most time left first. | A sweep for each: a task across two would need a proof across plans. |
| What is a library that is down? | Closed cartridges. Their tasks are not started, and go last in the fixed order. Nothing new had to be proven. | Holding its tasks: millions of records for each outage. |
| Who chooses a copy? | The plan, by rewriting its own columns of places. A request chooses where to put its stops. Either copy may be read at any time, so the two share no state. | A durable or shared choice for each file: a request that changed it would strand the sweep's lot. Both copies in the plan: every count would need two lots for a file. |
| How? | For each pair of libraries, a cut in the list of cartridge pairs; pairs are evened out in turn. The list's order is fixed, so a new choice moves only the edge. | A linear programme: it knows nothing of whole cartridges, and its solutions jump. The referee uses one, for the bound. |
| Wrong speeds, and outages to come? | Files with one copy are read first, and the choice is made again each time a library halves its part. | Measuring speeds: one more estimate to be wrong. |
| Shares of the drives | One account for each library. | One for all: a group within its share of 200 drives could take all 8 of a small library. |

## Reads that nobody has accounted for

A new leader may order nothing until it knows every queued read, or the guard would count too little. With one library it waits for the hello. With several, a service may stay
away for days, while it still reaches the storage nodes. So the leader records the floor that a relief sets, and the nodes refuse that service's copies.

There is one floor, and it would have voided the other libraries' reads too, at a remount for each of their drives. A node cannot tell whose a copy is. So the order that carries
the floor lists the copies that other libraries have on order there. That list is soft: losing it costs only those reads.

## Wrong guesses

- Files on order were left out of the choice, as if they were on disk. When their library then died, they came back at their old place, and waited for it with a good copy elsewhere.
- A file that had been turned away from its failing second copy was put back there by the next plan, and struck out unread. That halved the library's part, which called for a new plan, for ever. Such a file now has
  no choice, and only real reads count as drift.
- A service that answers was trusted to hand its reads back. The real gateway does not while its site is away, since it cannot cancel them there: 24 files kept their room. What is not back after
  four more mounts is now voided too. The simulator could not show this.
- "A finding against most of a kind is not believed" does not fit tape services. With two sites of three down, the leader would have doubted itself and relieved neither. It now does so only if it hears none.
- A library's first hello is recorded as a relief with no floor. Any relief made the leader forget which shares awaited their nodes' answers, since a new floor sends them again. With no new floor nothing was sent, and a
  cluster whose library joined in that instant had no room until the next leader. One rehearsal of three on a loaded machine hit it, and none of some 400 trials: they dial every node at once.

## Figures

[earlier-figures](earlier-figures.md) has those on fresh seeds. No constant was tuned: the first run of `helix` gave 98.96%. The options that lost were not built. Each rule was switched off in turn:

| | `helix --outages`, 200,000 files; bound 72.4 days | A small library with a tenth of its stated speed, half its files doubled; ideal 2,055 s | The same, two thirds doubled |
| --- | --- | --- | --- |
| All rules | 73.26 days | 2,206 s | 2,196 s |
| First copies only | 85.35 | | |
| No new choice as the parts halve | 73.31 | 2,891 | 2,891 |
| Doubled files not kept for last | 73.27 | 2,343 | 2,145 |

So the last two gain nothing where the speeds are right, and the last only where a library's own files could keep it busy to the end.

| Run, in the simulator | Result |
| --- | --- |
| 200 drives and 8 campaigns, as one library and as ten | 2.5 days both; 18.8 and 20.1 s of CPU |
| Every task reads from both of two libraries, and the small one is down for 19 days. Two campaigns on the other come a day later, one of them with two inputs a task | The buffer peaks at 104 of 200 TB. They take 4.0 days, where streaming takes 3.9 |
| `busy`, where slots set the pace | 97.0%; 97.4% with one library, at another size |
| `joined --by-file --outages`: each task's eight inputs lie in any library | 88%, with 27,168 mounts against 5,462 by dataset. Probably the fronts on cartridges of 2.5, 6.7 and 20 TB do not stay side by side, and the choice of copies knows nothing of tasks |

On real processes, `carousel plan` gave 39 s for 300 doubled files in two libraries, and the run took 40.

A rehearsal of `joined --outages` with 41 random faults gave right outputs, but the referee found 266 tasks with no input on disk. One library with three restarts gave 644: a hot file that moves off a stopping node has
no read, so the trace lost it. The trace now follows such moves.

A cap on the room held by tasks that wait for any one library was planned, and dropped after the second run above.

## With one library

`bench/digests.py 200` gives the same 200 lines before and after, once the old tree's `SetShare` and `TapeRelieved` have the two new fields at their defaults.

## A name is no proof

A model tester scanned two libraries on a running cluster. Each had its own `/raw/a`, of one size and with no checksum. The scan took one for a copy of the other, and with `main` down, a task committed the wrong bytes.
And where a mirror had an older version, the correction that its scan printed gave that size to the first copy, which could then not be read.

A copy now needs what a repack needs: a checksum in the entry, which every read checks, or the operator's word. Comparing times would not do, as mirrors seldom keep them. A scan offers corrections only for the files whose first copy it has listed.
