# What the tests of steps, holds and `why` found in the steering

The steering was tuned on simulated weeks, in which the buffer holds many thousands of files and a sick campaign recovers in the end.
The tests of 0.5.0 use buffers of 12 to 120 files, and campaigns that never recover. With the steering, 41 of the 1,102 tests of views, campaigns, steps, tasks and the catalog failed.
Most failures were faults of the steering.

## Faults that the tests showed

| Symptom | Cause | Cure |
| --- | --- | --- |
| A paused step's parent filled the whole buffer. A parent's files were read twice, 64 reads for 41 files | A quick campaign's short stop was opened whole, past the limits on backlogs. "Short" was measured in mounts, which in a small buffer is all of it | A stop is opened whole only under a quarter of the cap, split among the drives |
| The same | A step's files that wait for its parent were weighed six times an hour | They are also weighed whenever a 64th of the cap has been read or committed |
| Retried tasks waited for an unrelated task of 50,000 s | A new guard refused old debts, which kept their room. Then the line's first task could take only half of the free room, since its campaign had something open | Refused debts are dropped. The line's first task may take all that is free |
| `wait` never ended behind held tasks | A campaign with nothing staged is not looked at, so its last commit was dated at the first `status`. It seemed to be working | The commit is noted when the campaign ceases to be looked at |
| 200 paused requests yielded one at a time, and the production never ended | Only the campaign in the last refusal was timed | Every sick campaign that shares a sample of the unread files is timed |
| A cartridge was mounted 16 times in a row, for about one file each | Files on their way counted towards the limit for a sharer with held tasks | They do not count, since they will run. A sweep that held tasks had stopped may begin again in place |
| Two cartridges took turns in one drive, for two files each | Room that came free opened a task on the route's next cartridge, which displaced the drive that waited for that room | The waiting drive is fed first: 26 mounts became 17, and 18 became 13, on ten cartridges |
| Each failover read another file for a campaign whose tasks all fail | A new leader reads before it knows the backlogs | Until then, it books no file that a failing or paused campaign claims, and forces no task |
| Three campaigns waited until an unrelated slow one had ended | Room was kept for a starved campaign's wide task while anything ran. That room could come only from the line's first task, which it kept out | The line's first task may take that room |

The first cure for the waiting drive made one scene worse, 5,445 s against 5,392 allowed. The search for a claimant went on after the drive read again,
and queued a visit too many. With the search stopped there, the scene takes 5,253 s and 10 mounts. The same site with no failing task takes 5,235 s.

## Faults that no test showed

The manual says that a sick campaign delays only the tasks that share its files. About 150 random small sites put that to both schedulers.
Each had one campaign that was paused, workerless, hung, slow, held or failing, and a healthy one that shared some of its files.

- **A linked sharer with a full window stopped every task of the healthy campaign.** A sweep waits for a sharer's room, so that the two stay together.
  A sharer with hung tasks has no backlog and frees nothing, so the sweep waited for good at the first shared file: 300 of 300 unshared tasks were left.
  The sweep now passes a sharer that is stalled or stuck, or whose tasks are four times as long and take over two hours.
- **The healthy campaign filled the buffer for a slow sharer with many slots.** Every shared file started at once, and so was never a backlog. 388 of 480 unshared tasks were left, and none under 0.5.0.
  Such a sharer now counts as backed up once it has half the cap open and under 3/16 is free.

Both conditions are narrow on purpose, so that they leave the tuned weeks alone. A wider rule, passing any sharer that is four times slower, was not tried.
Where hung or held tasks already hold nine tenths of the buffer, both schedulers still leave unshared tasks waiting.

## What `why` needs

The first report named only the last refusal and the owners of the drives. On two sites of `bench/why.py`, 9 of 32 answers missed the best remedy and 3 named useless ones.
Most misses were not the steering's: a pool that had its campaign's name was dropped from the blockers. The report now also says when the slots set the pace,
splits the drives' reading by the bytes on their cartridges, and names no request as a production's rival.
