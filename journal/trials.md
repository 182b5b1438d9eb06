# Seeded trials of the core

## The problem

The promises must hold under lost, late and repeated messages and crashes, and no campaign may
gridlock. Real processes under faults run a few seeds a minute, and a failure seldom repeats. The
core is pure, so it can be run in virtual time, where a seed repeats exactly.

## Choices

**Lose connections, not messages.** Nodes speak over TCP, and the protocol leans on that: a delete is
valid only on the connection that carried it. Dropping single messages would have reported failures
that cannot happen. A connection keeps its order; it stalls, repeats, or breaks with whatever was on
its way, and each end notices in its own time.

**A few kinds of fault for each seed** (1, 2, 4, 8 or 16 of 25). One gridlock needed only killed
workers and another only a rolled-back disk, which made both quick to explain.

**Tiny sites with tight caps.** 12 to 90 files, and caps from 0.9 of one task's inputs. Nearly every
gridlock came from the tight caps, which none of the twelve reference workloads has.

**Everything through bytes.** Messages and records are encoded and decoded, and a new leader gets
only the log. The first find, within a second of the first run, was a NumPy number in `status` that
JSON could not encode.

**Checkers with their own books**, in plain sets, and a planted bug for each rule. Two planted bugs
were first caught by another rule than the one meant, which proves nothing about the one meant. So
the test looks for a seed that breaks that very rule, and requires it to pass without the bug.

## What they found

| Round | Failed | Causes, but for the trials' own mistakes |
| --- | --- | --- |
| 2,000 seeds | 24 | A stale flag said "no room" for ever. A certificate could not be found again once a campaign had finished or a disk was lost. A campaign accepted during a drain fitted no node afterwards. An output found corrupt just before its commit was never repaired. |
| 5,000 | 13 | Open tasks waited for a cartridge that had been given up, and stopped all else. Retrying held tasks left no certificate. A returning node split the cap into shares with more gaps. |
| 10,000 | 8 | A count of missing inputs went stale, so that a task with all its inputs never ran. Lost files were read again out of order. A draining node's copy was collected while it was the last. |
| 10,000 | 5 | **Promise 1:** a new leader deleted a staged copy as a spare, in favour of a read that had only been ordered. |

The only breach of promise 1 came last, once in 10,000 seeds, on a seed that had passed the round
before: any change to the core deals each seed a new hand. A few hundred seeds in CI guard against
gross mistakes, and are no proof.

## Where the trials were wrong

Four kinds of failure were the trials' own. Three narrowed a rule by one case each, and the last
mended a model:

- A partial copy on a dead node counted as usable, so reading the file again looked like a repeat.
- So did a copy that had been released while its node was away, since no delete could be sent.
- A rolled-back disk brought back a copy that the leader had already replaced, and deleting it looked
  early.
- The model of a storage node did not repeat its lost outputs to a new leader, as the real one does.

A second reader found all four justified, but two excuses too wide, since they lasted for the copy's
whole life. After a rollback the leader could delete a claimed file's only copy unnoticed: with that
bug planted, none of 150 seeds reported an early delete. Such a copy now counts as a spare only if
the file has another or a later copy. The excuse for a second read, there and for a copy released on
an absent node, ends once the node has listed the copy to the leader.

## What was left

With that fixed, 10,000 seeds broke no promise and three still gridlocked (997, 2266, 3799). They
needed another design, not another patch: see [gridlock.md](gridlock.md).

## Reads that were not needed

Seeds 31014815 and 34012391 broke "recalled twice", each once in about 20,000, and by one path. A hung node was
taken back for a moment when another died, since a finding against most nodes is not believed. Its old copy of a file
displaced the one on the node that had just died, which was marked as a spare. The hung node was dropped again, the
file had no copy that counted, and it was read again 2.5 s after the death, where 11 s were promised. Now a marked
copy counts again as soon as it is a claimed file's only one.

The judge had met this before, and had been given an excuse for it: "a leader that is told of a whole copy stops counting on
any other that is away". That described the bug. The two seeds had only slipped past the excuse. So we went through the rest.

| excuse | what it could hide | now |
| --- | --- | --- |
| a twin was listed; a copy was released while its node was away | this bug | gone |
| an attempt that read the copy could not fetch an input | any second read of that file | gone: no leader gives up a copy for that |
| a deposed leader has sent anything | every second read in the rest of the trial | gone: each leader is judged by what it knew |
| the node was out of use for 10 s within 100 s, or was draining | second reads for as long as the copy lived | only orders given during that absence |
| a delete was once sent | a copy that was kept after all | until the node lists it again |
| any fault of a storage node has struck | all space credited twice, and a winner's second copy collected | a share that has shrunk since the order, or bytes that an old disk brought back; an output that itself lost a copy |
| a cancel was answered beside a retry | any ignored cancel of a campaign with nothing left but new files | the campaign was over at some point between the question and the answer |

The common mistake was to judge when the second copy arrived, and to excuse a copy for good. An order is now judged when it
is given. The stricter judge passed 4,000 fresh seeds at once. In 6,000 more, chosen to provoke it, it raised three false alarms:
it had not counted the time before a node's first hello to a new leader as absence.

Seed 1284 of `--changing`, which failed on older code, was the judge's mistake too. It dated an absence from the step that told
of it, up to 2 s late. The seed fails just before the commit that mended that, and passes with it. Seed 25205 was recorded without its
options, and we could not make it fail again.

With new nodes in the trials, a rollback could bring back more bytes than the node's share had shrunk to (36384396), which no
scheduler can keep under the cap. The fault had meant to leave that out, and did so only after drains and limits.

Seed 36851224 of `--steps` stopped with an empty buffer. Two campaigns' next files were larger than the room that each left the other,
which the budgets allow for once the site is at rest. But a finished campaign still had a spent entry in its queue, and so
counted as about to run. Only a campaign with open tasks does now.

Seed 38200898 of `--steps` waited for ever for three reads that no longer existed. The search for lost reads came due while the tape service
was away, and gave up. The service's next hello left them alone, since their node was away by then. The search now goes on until none is left.

Seed 50008398 broke "recalled twice", and the judge was right. A node died with a whole copy that it had yet to report, the read gave way to
an old copy that another node brought back, and when that one was lost the file was read again, 6 s into the absence. Only a copy known to be
whole could count again; now a read that gave way does too, until its node is back or down, even if that wait turns out to be for nothing.

## Fresh seeds, before and after the last fixes

A model ran 3,258 seeds on 93b6c703, counting up from 61, 62 and 63 million plus each kind's offset, and 1,337 on 104f7612, each kind from one of 64, 65 and 66 million.

| kind | offset | 93b6c703 | 104f7612 |
| --- | --- | --- | --- |
| plain | 0 | 124 | 70 |
| `--steps` | 10,000 | 45 | 28 |
| `--changing` | 20,000 | 71 | 41 |
| `--with-raw` | 30,000 | 47 | 14 |
| `--crowded-redos` | 40,000 | 79 | 26 |
| `--slow-plans` | 50,000 | 75 | 13 |
| `--limits` | 60,000 | 192 | 79 |
| `--skewed` | 70,000 | 132 | 44 |
| `--yielding` | 80,000 | 133 | 36 |
| `--requests` | 90,000 | 143 | 94 |
| `sick.py` | 100,000 | 57 | 24 |
| `whole_groups.py` | 110,000 | 68 | 20 |
| `gateways.py` | 120,000 | 1,883 | 730 |
| `with_groups` | 130,000 | 128 | 75 |
| steps that deliver | 140,000 | 43 | 19 |
| `replacing_folders` | 150,000 | 38 | 24 |

One failed, and on both commits: 65130001, with "stood aside without leave". That was the judge's mistake. A campaign had been assigned to an owner whose group may yield, and its redo then yielded.
The manual says that a redo goes with its campaign, but the judge kept it in the group of its file. So it would also have passed a redo that yielded by a former group's leave.
It now goes by the campaign's owner, and the seed is in `test_groups.py`. So few seeds would miss most bugs as rare as those above.

The gate's model has no seeds. `python -m bench.consensus model` found no violation on 93b6c703 in these cases:

| coordinators, witnesses, generations | 3, 4, 1 | 3, 3, 1 with two entries | 3, 1, 2 | 3, 2, 2 | 3, 3, 2 | 1, 3, 3 | 5, 3, 1 | 3, 6, 1 with a rack of two |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| states | 759 | 1,484 | 3,304 | 9,037 | 72,195 | 203,256 | 592 | 35,682 |

## The slowest trial in CI
Seeds 0 to 4 of the productions took 135 s on an idle machine, against the 300 s that every test gets. On a crowded machine that is a failure which says nothing about the product.
Seed 3 alone takes 111 s. The first guess was that the leader spins, since it takes 22,205 steps for 108 runs. It does not. A straggler holds the site's one slot for about an hour, so the trial lasts 9,500 s,
and with a trial's short durations the leader makes a round every 0.6 s for 17 campaigns. That is two thirds of the time. The other third is the forecast, which each of 184 audits asks for.

Fewer audits or rounds would check less and change every seed, and a test for each seed would save only a fifth. The trials were given 1,200 s for half an hour, and then their 300 s again: a fault test's limits are not to be raised.
At a load of 130 on 32 cores six of them meet that limit, so the suite needs a machine to itself.
