# Steps: campaigns that read outputs

## The problem

A production is reconstruct, then merge. The second half had to wait for the first to end, be fetched, and run
elsewhere, so every intermediate output had to fit the output area at once. And after a bad release nothing
knew which merged files were spoilt.

## What a step's task reads

| option | verdict |
| --- | --- |
| Enter outputs in the inventory, as files on no cartridge | Every tape rule would need an exception, and a redo would change the file under the task. Not built |
| Record each input's name, size and checksum when the task is formed | It repeats the ledger in the log and in memory, and is stale after a redo. Not built |
| **Record the parent's tasks, by a key that outlives redos** | Chosen. Four bytes an input. Names and checksums are looked up in the ledger when the task is about to run, so it always reads the latest version |

Claims on outputs are not stored. They follow from the states of the tasks that read them, as claims on staged
files do. Which outputs have no matching file is not stored either: a new leader looks again. Steps never enter
the planner or the recall code. Unlike other assignments, a step's waits until the log is durable, since a
task's number means nothing until its forming is.

The files of an output stay together, so that a claim is one bit for each output and not one for each file.
The price is that `files_per_task` is a most, and not an exact count.

## Redos

| option | verdict |
| --- | --- |
| Dissolve the spoilt tasks, and group their inputs afresh | `merge/17` would mean other inputs than before, and the stale delivered file would have no successor to replace it. Not built |
| A linked campaign for each step, as for tape | A step has no plan to certify, which is the reason for those. One redo would need a name for each step. Not built |
| **Give the task a new row, with the same name and the same keys** | Chosen |

A task that runs again needs its other inputs, which may have been removed. Making those again without
superseding what else was made from them would be cheaper. But programs are not always deterministic, and two
standing outputs would then stem from two versions of one input. So a redo takes the closure, down and up, and
its dry run says how large that is.

## Intermediate outputs

`intermediate` is the parent's key, not the step's. The parent's owner decides that its outputs may go, and it
must be paced from its first task, before any step exists.

Unpaced, the parent fills the area, and the step that would empty it has nowhere to write. So the parent may
keep 40% of the free room waiting, and begins with four tasks and 16 more for each commit, because the size of
an output is unknown at first. This rests on sizes seen so far; [the nodes keep the bound](#outputs-that-grow-all-at-once). If the room is too small for a group to fill, the group is formed short. Without that rule the
trials gridlock.

The trials found one more gridlock, in 3 of the first 40 seeds. After a redo, tasks waited for inputs that were
being made again, while their other inputs used up the parent's allowance, so that it could not make them. Outputs
that are kept when no step can run anything now count as others' bytes.

## Time on the leader's loop

The figures are in [performance.md](earlier-figures.md). Finding what a redo reaches first took 3.0 s
in one turn at 20 million outputs, which is longer than the lease. It cannot go on a thread, as it reads columns
that grow, so it now goes in slices. That is safe because the steps' share is worked out again, in one turn, when
the redo is recorded, and because nothing is removed meanwhile.

That last turn took 3.5 s with one task for each of 20 million outputs, and 6.6 s on a slower VM. I had thought that it could not be
split without a moment in which a merged file stands though its input does not. That holds only in one direction.

| option | verdict |
| --- | --- |
| Record the intent, and cascade later | A stale merge would count as having read the new outputs, and have them removed. Each leader would have to finish the job. Not built |
| Only make it quicker | It stays one turn that grows with the production. Done for the part that reads tape |
| **Supersede the last steps first, a slice at a time, while the steps start nothing** | Chosen. A failover in between leaves only tasks that run again needlessly. The repeated redo searches through them for inputs that are gone |

| on an 8-core VM, longest turn | taking outputs in | the redo |
| --- | --- | --- |
| before | 2.3 s | 6.6 s |
| in slices, and large columns get address space for good, so are never copied | 1.1 s | 1.7 s |
| batches of 2,500 for 10,000 (the benchmark's commits too, and it now collects garbage as a coordinator does); the parent's share by parts | 0.29 s | 1.3 s |

What is left is the parent's own 20 million outputs. They go in one turn with the linked campaign, since some campaign must
always stand for a task. 400 fresh trials with slices of two outputs and 2 s between turns all passed, and so did 600 ordinary ones.

## Outputs that grow all at once

The leader's pace was no bound, and that was a real gridlock: with eight slots and outputs that went from a few bytes to a fifth of the area,
`reco` stopped at 8 of 60 and its step at 0. The leader cannot cure it. By the time that it hears of a size the bytes are stored, and a refused
result cannot be collected while its attempt might still win. A ceiling that the leader works out from the nodes' reports is up to a second old.
So each node counts a paced family's bytes itself, and refuses past 45%, a little above the leader's 40%. Two things had to go with it. Waiting attempts
hold slots, so they are cancelled when the step has none. And outputs that no step can use are excused, or they would stop their parent for good.

## Shared files

| option | verdict |
| --- | --- |
| Give a step's tasks claims in the buffer | The planner, the guard and the readers' index all assume a fixed task list. Not built |
| **A small campaign copies the files to the output area** | Chosen. Promise 1 is untouched, and repair, claims and redos exist already. It costs a second name in `status`, and `cp` on the workers |

A step's remainder is in terms of the campaign at the head of its production. A table of the parent's outputs would be cheaper to finish, but
`retry` does that already, and the outputs may be gone.

## Evidence

- On a live cluster, 4,000 outputs of 23.9 MB in all passed through an output area of 8 MB a node, while the
  leader and a storage node were killed. It took 20 s, and each output was in exactly one of 80 merged files.
- `bench/trials.py 300 --steps`, from seeds 100 and 1000: none failed. The checks catch six planted bugs.

## Settings in flight

A changed limit, pool or number of retries makes no revision, since it cannot change what an output holds. A
changed environment can, so it makes one, and `redo --revision` can then tell the outputs apart. Its values are
left out of the decisions, as they may be secrets.

More memory or time is given to the task that ran out, and not to its campaign: a few large tasks would otherwise
halve the slots of all the rest. Such a retry still counts as one, which bounds the growth.
