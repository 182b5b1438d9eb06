# A parent waits for its step's claims

A model tester found six ways in which a parent freed files that its `with_raw` step was about to claim, and each doubled the reads: 12 for 6 files, 120 for 60.
Five had one cause. The parent is let in, then the follower notices, then a plan or a booking gives the step its claims, and nothing waited for that.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Let both in by one plan | A parent with one input a task, or a request, needs no plan, and would have to wait in one. Each of six ways in would need the rule |
| Keep the freed files until the step has decided | A file with no claim would stay on disk, which no proof counts |
| Withhold `Settled` from the parent | Not enough alone. `retry` and a later sweep open tasks of a campaign that is settled |
| Start no task of the parent | Running attempts still commit. So does one that a deposed leader assigned ahead of the log. It also idles slots, and makes the parent look halted, so that it may yield |
| **The judge puts the parent's results off** | Chosen. Every commit passes that one place, and a result that is late is nothing new |

## The rule

A step is *behind* while its follower has yet to look at tasks that may be due claims, or while those tasks wait to hear whether they fit. No task of its parent's family commits meanwhile.
The test is made at each judgement from present state, so nothing has to be recorded. A new leader starts with every follower in doubt.

A `stale` verdict would have made workers store their outputs again. The judge keeps the results instead, and has them offered anew. If the link is lost, the worker does that.

**It cannot gridlock**, since it waits only for an answer, and never for room. A plan that leaves the step out, a refused booking, a lack of seats or of a library, and a drain all count as "turned away".
The parent then goes on, and the answer says that the step's tasks are queued, which is the old exception to promise 1. Tasks that wait with no plan due do not count as behind either.

Commands wait in `Intake.when_claims_bind`, through which `submit`, `resume`, `retry`, `redo` and corrections all pass. Their fence now covers the steps' files too.

**Cost.** A parent's commits pause for one plan each time that its step asks for claims. After a failover, the parent of a step with deferred or abandoned tasks commits only once those have been indexed and looked at.
If they wait for room, that takes a plan, for which a tape service is awaited for 10 s.

## The two exceptions for shared files

Promise 1 has two exceptions for a step with both `with_raw` and `shared`. The cap forces both.

Take one node with a share of 6, a raw file of size 1, and a shared file of size 6. The step is accepted, since the shared file passes through the buffer alone, into the output area.
Let the raw file be staged and claimed by the step. The shared file cannot be read until the raw file goes, by promise 3. The raw file cannot go until its task commits, by promise 1. That task needs the shared file.
So in that state one of the two promises is broken, or the step never ends.

- **At submission** the parent may have the raw file staged already. The step therefore cannot be given claims until the copy is made, and is queued like any campaign whose claims could trap the buffer.
- **In a redo** the state can arise at any time, since `inventory correct` can make the shared file that large. No room kept beforehand would do.

Refusing such steps, or such corrections, would not help: the same trap closes on a small shared file once claimed raw files fill the buffer, as they may for a late step.

The exception for a redo was wider than the cap forces: the step gave up its claims even in an empty buffer. It now keeps them, and counts as stalled, so that others keep room.
It gives them up by the test that ends a parent's wait for a supplier: a shared file fits on no node, or is read only at the pace of a campaign that is over its budget, or is not on order after 30 minutes.
The last is more than the cap forces where tape is merely slow. It is the slack that keeps a mistake about room from becoming a gridlock. With 40 raw files staged, a redo takes 1 read, and took 41.
