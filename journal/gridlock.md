# No gridlock after faults

## The problem

Three of 10,000 [seeded trials](trials.md) ended with a full buffer and no task that could run. Each
earlier round had patched its own seeds, and each left a few more. Tiny sites with joins, under
commands and faults of disks and leaders, made them ten times commoner: 6 in 2,000.

The plan's certificate said that one order of reads works from one state of the disk. Nothing made
that outlast a change of state:

- It counted on a task running as soon as its inputs were there, out of turn. Lose one input, and
  the others stay.
- It counted on a task's largest file being placed first. Read again, it comes last.
- `retry` gave deferred and abandoned tasks their claims back without asking.
- A deposed leader ordered reads on the strength of records that never became durable, and a new
  leader let campaigns in before it had heard what was on order.

The last of these came from reading the code, and was not seen to cause a gridlock.

## The invariant

Take an order of the joined tasks that depends only on what was declared. For each turn, take the
files that some task up to it and some task from it on both read, and add every file on disk that a
task from it on reads. That set must fit, even if the turn's largest input comes last and the others
lie where they do the most harm.

Losing a copy makes no set larger. Nor does a task that commits or is withdrawn. Reading an input of
the first unfinished task makes none larger either, so that task can always be completed, and then
the next. A new leader derives the same orders and finds that one still holds. So only two things
need a check: a read for a later turn, and a task that comes in. It is the banker's algorithm, with
the safe sequence fixed so that it need not be stored.

The plan is now advice about speed. `guard.py` has the last word on each joined read, and when the
plan is at a stop the first unfinished task is read directly.

To see whether the invariant really holds, and not only whether seeds finish, I counted the trials in
which some plan found no fixed order. With wipes, rot, drains, destroyed nodes, failovers, deposed
leaders and commands, but no rollback, that was none of 900. This count was far more sensitive than
gridlock: it showed the first two mistakes below while every seed was finishing.

## Options

On 600 tiny, split sites with 1,628 campaigns, under commands and faults of disks and leaders but no
rollback (`python -m bench.alternatives.gridlock DESIGN 600`). In all five, campaigns come in by the
invariant. Many are too large for such a site under any rule.

| What a read must ask | Gridlocks | Campaigns refused |
| --- | --- | --- |
| nothing (`neither`) | 47 | 378 |
| the plan's certificate (`plan_alone`) | 1 | 390 |
| the guard (`guard_alone`) | 0 | 387 |
| both: chosen | 0 | 392 |
| both, and campaigns that fit only with their largest files first are accepted (`largest_first`) | 0 | 215 |

The certificate stays beside the guard, since it is all that protects a campaign with no fixed order.

The last row is the close call. It refuses far fewer on these sites, and 600 seeds show no harm. But
it has no proof: seed 997 ended with a lost file that fitted no node, although half the buffer was
free. A refusal at submission gives the cap that would do, and a gridlock comes weeks later, so the
rule with the proof was chosen.

**One order that holds both from the disk and from an empty buffer** was the cure suggested before. I
did not build it: the disks in between are neither of those two.

**Moving a copy between nodes** would undo fragmentation, but only if there is room for the second
copy, so it proves nothing, and it needs a new message and a new transfer. Not built.

**Storing the order** would let any order serve, the sweep included. It is 10 MB for Helix's joined
tasks, which is too much for one entry of the log. Not built.

## The price

A campaign that fits only if its large files are placed first is now refused. Of 2,727 joined
campaigns from the trials' sites that were accepted before, 42 fail the new rule. All have a buffer
split over several nodes. Charging every turn for the campaign's largest file, and not its own, would
have refused 61. Both counts are from before the fourth order was added. Where every
site is tiny and split the price is far higher, as the table shows.

Speed did not suffer: `joined` and `scattered` take 67.37 and 71.16 days, as before. At 100,000 files
`chain` and `pairs` are unchanged too, `stormy` went from 8.52 to 8.50 days and `wide` from 4.05 to
3.80. I did not find out which change helped `wide`.

## What went wrong on the way

- I kept the old rule that a sweep needing under three quarters of the buffer is good enough, thinking
  it rare. It let in unguarded campaigns on 45 of 500 tiny sites, since the three fixed orders do badly
  on overlapping campaigns with strays. A fourth order, by the median of a task's file ids, is as
  stable as the others. The sweep now also needs room for 100 files to spare, which no trial has, so
  the trials do not cover campaigns that come in that way.
- A copy that is being deleted must count, since a new leader could find and keep it. At first I
  counted written-off ones too, which no leader keeps, and the invariant failed with an empty buffer.
- After a rollback, the old plan stayed in force with its old proof, so `why` said "drives wait for
  room" and named no cure. The test for the limit below found that.

## What cannot be done

No scheduler can keep promise 1 for copies that an old disk brings back, and always finish. Let the
buffer hold two files. One campaign reads `a` and `c`, and ends. A second has the tasks `{a, b}` and
`{c, d}`, and plainly fits. Now the node returns with the disk that held `a` and `c`. Both are claimed
last copies, and neither task has room for its other input. To be safe from that, the second campaign
would have had to be refused.

The cure would be to log which copies are gone, and write off one that reappears. That widens what
promise 1 leaves out, so at first it was decided against: the copies stayed, the campaign stopped, and `why`
named the command that frees it. [The last section](#writing-off-what-returns) reverses that.

Most such buffers do have a way out, though not in a fixed order. On 5,000 tiny sites with rollbacks
and late campaigns, 4 gridlocked, and an exhaustive search found that 3 of those had had a way at
first, which following an unproven plan then spoiled. The search had hardly backtracked, so the
scheduler now makes the same greedy choice, of the task that leaves least on disk, and guards that
order. This replaced the rotations of the fixed order that it used to try. With it, and with a new plan
once copies that are being deleted have gone, those 3 seeds finish. The fourth has no way at all:

    bench/trials.py 1 --first 403379 --traits joins strays hot tiny late \
        --faults commands node_rollback node_wipe rot failover

So the rate is about 1 in 5,000 on sites chosen to provoke it, though these are the seeds that the
cure was made on.

## What the last runs found

Any change deals each seed a new hand. The first run of 10,000 had no gridlock, but seed 7162 crashed
the leader: a node's word that a copy was gone and a tape hello that still listed it came in one step,
and the read was settled twice. That is fixed, with a test.

One of the 20,000 fresh seeds, 2018963, was flagged as "recalled twice". The leader read a file again
while its node was away, as it means to for a file with many readers. The checker's excuse for that
was later reworked, with other changes to the core, and the seed now passes.

Another 20,000, from 3,000,000, then had one gridlock. In seed 3013116 a rollback brought back seven
deleted copies, which filled the only node: the case above, at about the rate that we had guessed for
ordinary seeds, one in 50,000.

## Writing off what returns

A stop that needs an operator is a poor answer for ten weeks unattended, and the design has a node with an
old disk catch up before it answers. The referee, too, takes a deleted copy to be gone for good. The question
was how a leader can know that a copy was gone, without ever being wrong about one that was not.

| option | why not |
| --- | --- |
| A leader remembers the copies that it saw go | Exact and free, but a failover forgets |
| The node fsyncs a mark at each barrier, and one that returns with an older mark is written off | It misses a node that is away when a campaign starts, unless every start waits for every node. It also drops that node's good copies |
| The log holds the lowest number of any copy on each node | One hot file keeps that number down for weeks |
| The log lists the copies on hand, with each proof of a fixed order: built | 8 bytes a copy for each plan, so it is skipped above 20,000 copies. A buffer that large is not one of a few tasks |

The list is complete once the barrier that follows the library's hello has passed, which is what already keeps a
new leader from reading a file twice. A copy that is missing from it is written off only when no order at all
fits, and only if a task with several inputs reads it. Dropping every such copy at its node's hello would have been
simpler, but would make any mistake in the list a breach of promise 1 on an ordinary day.

The trials' check of promise 1 had to give way here, since it and the check that all work ends cannot both hold on
such a seed. It excuses a copy only if the simulated disk itself brought it back, and the durable log has it as gone.
A review by a model that had not written this judged the old check right for the promise as our manual had worded it,
so this narrows that promise, and the changelog says so. The review also checked the list against the disks, and
found it false on 1 seed of 750: a hot copy on an absent node had left the leader's books without being deleted.
Such copies are now listed, and the trials have kept that check.

New records deal every seed a new hand, so seed 3013116 passing shows nothing. Instead, 4,000 fresh seeds from
6,000,000 ran with `--traits joins tiny late --faults node_rollback`. The write-off fired on two, 6000151 and
6003315. Both finished, and both gridlocked when it alone was switched off. Another 4,000, with failovers and
commands as well, had one gridlock before the change and none after.

## With no fixed order

No trial reaches a campaign that runs on the certificate alone, so we built one: 1,000 tasks over 1,600 files, with
the list and the inventory shuffled and strays in three tasks of ten. Its sweep needs 115 files, and the best fixed order 313.
99 seeds of eight faults each (failovers, wipes, lost copies, write-offs, deferring and retrying a fifth of the
tasks) all finished, half of them with the improvised order switched off, as it is for large campaigns. That is
evidence, not proof.
