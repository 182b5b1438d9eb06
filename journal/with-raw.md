# Calibrate, then reconstruct, in one pass

A step could read only its parent's outputs. A reconstruction that needs the raw file and its calibration therefore cost a
second pass over tape: a model that tried the product as a new user read 10.0 MB for 5.0 MB.

## Options

Only the last was built. The others were dropped on paper, for these reasons.

| Option | Why not |
| --- | --- |
| A supplier copies each raw file to the output area, as for `shared` | It reuses most, but writes every byte twice more and reads it once more, and the output area becomes a second buffer with no guard. |
| A parent's commit hands its claims to the step | A claim would no longer follow from one task's state. A lost copy, a late step and a redo each need a read that no plan has. |
| A hidden campaign that never runs holds the claims | Its tasks must end with no output, and budgets earn their windows by commits. Run times, sickness and yielding would all have to be mirrored. |
| **The step is itself a campaign that reads tape** | Chosen. |

## The design

The step declares all its tasks at submission. Each lists the parent's keys that it reads, and their files. From then on:

- **Claims, the cap, budgets, failover and restore need no new rule.** Two campaigns that share files already get one read.
  A late step simply finds some files on tape. A group that is too large meets the usual review.
- **Outputs need none either.** It is still a step, so claims on outputs, intermediates, lineage and the cascade of a redo apply.
  Code that asked "is it a step?" to mean "does it read no tape?" now asks `reads_tape`.
- **A task is queued by whichever comes last**, its files or its outputs. Dispatch already drops a task that lacks either.

Groups are fixed at submission, and not formed in the order of commits. Otherwise the guard could not know them, and half-filled
groups could fill the buffer.

### Why it cannot gridlock

The guard assumes that a task finishes once its files are staged. The parent's tasks read a subset of those files, so that holds
while they can run. Four cases break it, and each has a rule.

| Case | Rule |
| --- | --- |
| The parent's task has no claims: deferred, suspended or aside. To come back it may need the room that the step's waiting files take. | The step's task is deferred with it. That is the same recorded decision. |
| The parent's task is held, or the parent is paused, tripped or hung. | The step's task is held, or the step counts as stalled. So the guard puts it last, and budgets keep room for others. |
| An intermediate parent is paced by a step that lacks files, for which only the parent's commits make room. | A step with raw files that has nothing to run does not pace its parent. |
| A redo adds rows, and the fixed order depends on the whole list. | A new row takes its key's place in the order. It starts deferred, and is let in like a retried task. |

One flag, `FOLLOWS`, tells these states from the owner's and from tape's. Without it the two would reopen each other's held tasks.

A reconstruction is far slower than its calibration, so by the rules of yielding it would stand aside for it, and cost the second pass.
So campaigns that one owner has tied together do not count as holding each other up. The first version left out "one owner", and
would have let a stranger's paused step stop a production for good.

## What went wrong

- Whether the parent is sick was first noted before the workers were counted. After a failover the step stayed stalled, barred its
  parent, and no further step of the core came to correct it (seed 44 of `bench/trials.py --with-raw`).
- A task whose output has no matching file was held with advice about tape. The trials' owners waited for ever, as a person might.
  `why` now names the redo.
- An intermediate step with no reader paced its parent, which then looked hung, so `why` sent the owner from each to the other.
  A step with ready tasks no longer names its parent.
- Declaring 20 million tasks through `form` took 6.9 s of CPU on the loop. Setting the columns directly takes 0.17 s. Making the list takes
  1.8 s, in a thread.

## On real processes

200 files of 10.2 MB in all went through a buffer of 3 MB, with an intermediate parent and a destination for the step. All three coordinators were killed
a fifth of the way in. The library's journal has 200 reads of 200 files. Then the parent was redone, and the catalog restored from a backup
in mid-run. 15 tasks were held for intermediates that had gone since the backup, and `--missing-inputs` finished them. Both times, all 200 outputs
paired the right raw file with the right calibration, and were delivered.

## Promise 1

The first version added an exception to it: with `with_raw`, a task gives up its claims when its parent's does. A model that tested the feature
split that into its cases, on real processes.

| The parent's task has no claims because | Was that an exception already? | Now |
| --- | --- | --- |
| of `suspend`, `defer`, `abandon`, `cancel`, a correction, `out_of_retries` or yielding | Yes: a recorded decision | unchanged |
| the parent is queued | Nearly. But the step was called accepted, and lost its claims a moment later | The step is queued too, and `submit` says so |
| its redo waits for a plan | **No.** With two inputs a task, a redo deleted all 40 files that a paused step claimed, in a buffer that was 60% empty | The step keeps its claims |
| its redo is turned away, for lack of room | The cause is that of a queued campaign, but claims are withdrawn, and not only put off | The step keeps its claims: see [riders](#riders) |

The last was done for fear that the redo would need the room of the step's waiting files. But the redo's tasks read those very files, so if no two share one, an order
that finishes the step's tasks can finish the redo's on the way. The step's tasks stay open for that reason: held ones count as never finishing, and a
buffer full of them would keep the redo out. A third step lost its claims in the same way, even with one input a task, since the second's new rows start
deferred. It now looks through such rows, to the tasks that they follow.

A wrong guess was that this holds for any tasks. With tasks that share files, buffers of four to eight files and two redos in mid-run, at least 12 of 60 seeds
gridlocked in virtual time: the redo's other tasks would pin the staged files, so no plan let it in. So once a redo has been turned away, the tasks that waited for it were deferred after all.
Waiting for the owner's `suspend` would keep the letter of the promise, and stop a site with a full buffer. The cure is to let in first only the redo's tasks that open tasks
wait for. That was put off: a further campaign changes the fixed orders, and a new leader must find the same proof.

The same tests found four more faults:

- **A gridlock over seats.** Under `--campaigns 1`, the steps of 100 queued parents took all of their group's seats, and no parent could start.
  Now a queued parent's step takes none, and either gets a seat if the other has one.
- **A suspended campaign's seat** went to nobody until another fell free. That needed no step.
- **Steps passed `--campaigns`**: four steps of ended campaigns read tape at once under a limit of one. Counting every such step would cost the single pass, or
  gridlock an intermediate parent, under that limit. So one counts from its parent's end.
- **A retired file was read, and its task committed.** The check for claims on retired files ran before campaigns were let in, and spares files that are on order.
  A request is let in and ordered in one step. The check now runs between the two. It first ran at both points, but one is enough: a task that is held for a file could not have been dispatched.

## Riders

A redo's task that a claiming task of the step waits for reads only that task's files, and ends before it. So it adds nothing to any need, at any time. The question was where such a task stands in the proof.

| Option | Verdict |
| --- | --- |
| Refuse the redo, or have its owner agree to the withdrawal | Not built. Whether it fits is known only after its revision has been withdrawn, and the files would still be read twice |
| Give it the turn of the task that it redoes | Not built. That is earlier than the step's turn, and need not fit once a copy has been lost |
| Record for each one a turn just before the step's task | Not built. It is sound, but changes every fixed order, and has no answer where the step is a request and has no turn |
| **Leave it out of every proof, plan and booking** | Chosen. The step's reads bring its files, and dispatch asks only whether those are staged |

When a redo is turned away, its awaited tasks get the flag `RIDES`, and it becomes active with all its other tasks deferred. Those have never had claims. It goes on waiting to be let in,
as a whole, and the plan that does so clears the flags. A rider that nothing waits for any more is deferred too, or it would hold files that no proof counts. A middle step's repeated tasks
ride on a third step's in the same way. The flag shares a bit with `DISSOLVED`, which no campaign that reads tape has, since all sixteen were taken.

The price is that of promise 1. A paused step now keeps the rest of such a redo out, where it used to lose its files. `why` names the step, and `--yield-after` ends the wait.

The expected failure asked that no task at all be deferred. Its successor asks that none of the step's is, and that the very same copies stay through a failover.
`tests/trials/test_riders.py` walks through redos, restores, failovers, lost copies and owners' commands in buffers of little more than one task. `bench/trials.py --crowded-redos` adds the trials' faults,
and a rule that each claim withdrawn from a step goes back to a decision. One fresh seed in 79 gridlocked, for an older fault: a parent's task that was deferred late in a step of the core woke nobody, so on an idle site the step never followed it.
Trials of 90 overlapping tasks seemed to hang, and were only slow, so they have 12.

On real processes, with five inputs a task and room for six files, a paused step kept its 5 copies through a redo, the leader's death and a restore. All ten outputs then paired the right raw files with the new calibration.

## Shared files

A model tester found a fifth case against the guard's assumption, which stopped the whole site for good. A step's raw files filled the buffer before its supplier's file was read. It took no fault
where that file was a fifth of the cap. A correction of the file, and the redo that `why` names, did the same in mid-run.

| Option | Verdict |
| --- | --- |
| Count the step as stalled until it has the copies | Not enough: it may still hold two thirds of the buffer, and a late step claims all that is staged. It is done while the step waits for its owner, so that others keep room |
| Keep room for the shared files for the step's whole life | Not built. Every proof would have to count it, and a corrected file can be larger |
| **The step has claims only while its supplier has no unfinished task** | Chosen. At first it is queued, and for a redo of the supplier its tasks are deferred |

That adds one decision to those that withdraw claims, and `redo` says so before it asks. The cap forces it. Let a correction make the shared file as large as the only node's share, while one raw file
is staged. The copy cannot be made until that file goes, and its task cannot commit without the copy. No room kept beforehand would have been enough. The claims are withdrawn also where the copy would have fitted, which keeps it to one rule.

A queued step lets its parent free files, which are then read twice: 4 to 6 of 40 in the tests. So the parent starts no task while the supplier's files have room or could get it, for up to 30 minutes. The limit means that
no mistake about room can make this wait a gridlock. Where the parent fills the buffer first, it runs, and some files are read twice.

A second tester found that this wait could last its whole 30 minutes beside idle slots. If the shared file is also one of the parent's inputs, it is read at the parent's pace, and the parent had used up its budget.
Not waiting for a file that the parent reads itself cured one scene. The tester then got the same stall through a third campaign's pairs, and through two productions that read each other's shared files.
Waiting only for files that none but suppliers read cured those, and cost the single pass where a shared file is a raw one too: 10 reads of 8 files in a test.
So the parent gives up the wait for such files only once it is past its budget, which is when its claims begin to bar reads.

The tester's four scenes hold on real processes. `tests/core/steps/test_raw_shared.py` has them in virtual time, and the walk of the riders draws shared files and redos of suppliers too.

## `group_by`

Each output has a label: its dataset's number, then its first file's. A group is a span of labels, of width one, one dataset, or all.
So one sorted index answers "is this group complete?" for a chain of steps that group differently, which an index by name could not.

## Left out

- An open parent. The step's list would have to grow with it, under one proof.
- One merged calibration for many raw files. Each output is still read by one task.
- The parent's columns as the step's placeholders.
