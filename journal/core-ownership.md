# One owner for each state in the core

At `25bf687` the scheduler's 32 files were one mutable object. A campaign's queue had 31 fields, which six other modules
wrote, and two import cycles hid under `TYPE_CHECKING`. Two settings drove 25 durations, and 35 by the time of the change.

## How the changes were checked

`bench/digests.py` hashes all that the core decides in a seeded trial: records, messages, answers and the times of its
steps. Each change was compared with its own parent, over 1,000 seeds.

| change | seeds that differ | |
| --- | --- | --- |
| moves and renames | 0 | done by a script on tokens, so that unfinished branches could run it too |
| the table of durations | 0 | with one value kept as `0.2 * 0.2 * 15`, which is not 0.6 in floating point |
| owners and transition tables | 0 | |
| typed notes | 0 | with the notes themselves left out of the hash |
| timers that can be cancelled | 131 of 252 | compared later, [below](#the-timers-were-not-a-pure-move) |

The first run stopped at seed 254, in every revision alike: `status` divided by zero when a campaign had no slots.

## Choices

| question | options | choice |
| --- | --- | --- |
| What is the unit of ownership? | each class, with private fields and accessors; each folder | The folder, and the module for the two classes with transition tables. An accessor costs a call for each read, and the hot loops read dozens of fields for each task |
| How is it enforced? | a type checker's plugin; a test on syntax trees | The test. It tells fields by name and follows simple aliases, so it misses a write to a field whose name the writer's folder also uses. It found two foreign writes, and a cycle, made while the change was under way |
| Should the scheduler merge into the engine? | yes, as the review proposed; no | No. The baselines are other schedulers under the same engine, and the tests of commits and outputs run with none |
| How is a timer named? | a key class for each kind; its function and arguments | The latter, so there is nothing to declare. Setting it again moves it |
| A copy pointed at its visit, which made a cycle | a protocol for the visit; a dictionary in the visits | The dictionary. It costs an insertion and a deletion for each read |
| What of rehearsals, which shrank every wait by shrinking a grace? | a setting for each duration; one factor | One factor, `timers.speedup`, on the waits that follow the play. Limits that protect the leader's CPU do not scale |

Parting the durations showed a fault that the coupling had hidden. A draining node that waited for an absent holder was
looked at 100 times a second. Its test had a grace of 5,000 s, which slowed that to about once a second.

The table of a task's durable states is as lenient as the check that it replaced. A stricter one would have to accept
every stored log, and a refusal there stops a coordinator.

`validate()` derives every count again. It found no fault in the first 120 seeds. It runs at every sixteenth step of a trial.

## Cost

`bench/scheduler_cost.py tasks`, in µs a task, five runs of each in turns on a quiet 32-core EPYC VM, with 200,000 files.

| | before the owners, `976f699` | after, `46a0bfd` |
| --- | --- | --- |
| helix | 64.7 (62.3 to 65.8) | 68.2 (62.3 to 71.3) |
| joined | 188 (185 to 194) | 200 (187 to 204) |

The aim was 3%. The medians differ by 5 and 6%, and the best runs by 0 and 1%. Ten more runs of each on an 8-core VM
ranged from 53 to 92 µs, so a clock could not settle it. Instructions can. The VMs have no counters, so callgrind
counted them, switched on where the script starts its clock and off where it stops it. These are thousands for each
task, with 50,000 files and seed 7420, one run each.

| | `25bf687` | before the owners, `976f699` | after, `46a0bfd` | with the new policy, `392a67a` |
| --- | --- | --- | --- | --- |
| helix | 367 | 386 | 397 (**+2.9%**) | 719 |
| joined | 893 | 931 | 955 (**+2.5%**) | 2,559 |

So the owners are within 3%, narrowly. The 68 commits before them, which hold the moves, the durations and the timers
among fixes and features, added 5.3 and 4.3%. We did not part those.

The new policy is the real cost: 2.0 and 2.9 times `25bf687`, and 1.6 and 2.3 times by the clock with 200,000 files.
A third to a half of it is `Admission._steer`, which is paid for each visit and not for each task. With Helix in full
on a real cluster, all of `Admission` had 4% of the leader's samples.

## The timers were not a pure move

The digests of `a6d861b` cannot equal its parent's, since it changed behaviour too. Undoing its changes one kind at a
time shows how. The seeds are the 252 before the one at which both revisions crash.

| | seeds that differ from the parent |
| --- | --- |
| as committed | 131 |
| a cancelled timer still causes an empty step | 37 |
| and three deliberate changes are undone: the draining node's pause, one campaign's return reviewed alone, and stray reads found again before their barrier | 10 |
| and setting a timer again leaves the first in force | 5 |

In four of those five, the first difference is an order to take reads back, which the parent sends and `a6d861b` does not.
The fifth, seed 158, was not traced.
