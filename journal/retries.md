# When a task is tried again

## The problems

Three loops spent something without learning from it.

- A command exited 75 while its database was down for some seconds. All four attempts went within a second, and
  the task was held.
- A task longer than every pilot was handed back by each, and started on the next, for ever. A hand-back uses no
  retry, and nothing else counted it.
- One bad file at the head of each of 24 cartridges tripped the breaker. Its probes were the next tasks in line,
  which were the same bad files, one every one to four run times.

Looking for others of the kind found three more. An attempt that could not fetch its input, or whose worker was
at fault, was repeated every second without end. A draining worker that was killed before it could hand back was
counted as neither a death nor a hand-back. And tasks that take over two thirds of a pilot's life ran in the
first wave only: once their run time was known, the margin of 1.5 ruled out every pilot, even a fresh one.

## Pauses

| option | verdict |
| --- | --- |
| Pause only after exit status 75 | Most commands exit 1 for everything. Not built |
| A fixed ladder from the end of the attempt | It delays a task that failed after an hour as much as one that failed at once, and is nothing beside a task of ten hours. Not built |
| Space the *starts*, by a ladder that scales with the run time | Chosen. Three retries span 31.5 s, or one typical run time if that is longer. A failure at the end of a normal run has served its pause already |

Half a minute is also how long `wait` bears with a tripped breaker, so a mistyped command is reported after the
same time whether the campaign has two tasks or two thousand. A pausing task counts in its campaign's backlog.

## Pilots

A hand-back after `t` seconds says that the task needs more than `t`. It then goes only to a worker with more
left than that: half as much again, unless the pilot is fresh, since no like pilot will ever have more.

Our first plan was to hold such a task. But where deadlines are declared, waiting costs no slot, and ends by
itself when a longer pilot comes, so it waits, under an alarm. Where they are not, only trying tells, and the
task is held after five workers, as one that kills them is. A hand-back sooner than the typical run time is not
counted, or a pool that is often preempted would hold sound tasks.

When every task is too long, each would cost one pilot's slot before it was known. Such hand-backs therefore
count towards the breaker while nothing has succeeded. With 400 such tasks and 20 generations of 12 slots, 52
attempts were started.

## Probes

A probe is now a task that has not failed: by turns the last one staged, and one from a place in the queue that
steps by the golden ratio. The first 16 follow each other without a pause. Tasks that failed during the spell
cannot trip the breaker again once a probe has succeeded.

What is left: if all that a campaign's budget holds is bad, no probe can tell bad files from an outage. Charging
the tasks after some number of probes was considered and dropped, since a long outage would then use retries.
