# Yielding: a sick campaign, unattended

## The problem

One task in 20 of a campaign always fails. Each is held and keeps its input, and a healthy campaign on the same files stopped for good with 12 of 30 places in use.
Only the sick campaign's own file could prevent that, with `may_step_aside` or `out_of_retries`, and its owner has no reason to set either.

## With no decision

Held inputs counted as backlog, whose limit is a third of the buffer. A campaign past it keeps out every file that it shares.

| option | verdict |
| --- | --- |
| Raise the limit for all that is sick | A stalled campaign keeps every file that is read for it, so half a buffer more buys the others half a buffer of work: 0.3 days at Helix. It then costs every bystander that room. Only reasoned. |
| Leave held inputs out of the backlog | A flawed campaign alone then fills the buffer for its own sake. Only reasoned. |
| **Two marks for held inputs** | Past a third it gets no reads of its own, and keeps nobody out. Past seven eighths it does. The healthy campaign gets to 478 of 1,000, with 28 of 30 places in use. |

## The decision

- **The time adds up, and is spent once.** Giving up the fewest claims means being in the way again soon. If each time began a new wait, the others would pay it many times.
- **It is a sum, and not "since".** One record of when the trouble began would be simpler, but two short delays a day apart would then cost a campaign its claims.
- **Halves.** How much must go depends on the windows, the guard and the placement of files. So half goes, and the scheduler looks again after the time of a mount.
- **A stalled campaign goes whole.** Deferring only its tasks that share files would keep its staged third of the buffer, at the price of a record with millions of tasks.
- **`may_step_aside` is the same rule with no time**, and its own test for being in the way is gone. That one suspended requests whose files nobody else wanted.

A group at its `--outputs` can only be cured by running its tasks or by withdrawing its claims. For a short while the limit itself counted as leave for the second.
That hid a withdrawal of claims in a setting about something else. Such a campaign now counts as stalled, and yields by the same decision as any other.

That limit could be passed by all the attempts that began before a campaign's first commit. Starting one attempt at a time until then would double a request's wait, and any guess at the size can be wrong.
Results past the limit are voided instead. The refusal goes through the log, since a worker deletes what is refused, and a repeated offer must not win afterwards.

## What went wrong

- "Lacks room" was first the reason why no visit could begin. That missed visits which had begun and got no reads: the healthy campaign ended 2% past its bound. Counting those too made a paused campaign
  yield while every drive was reading. It is now a drive with nothing to read.
- The rule about room, applied to `may_step_aside`, suspended a campaign for 2 of 24 places, which an older test forbids. It needs an operator's decision.
- On real processes a flawed campaign stood aside whole while it was committing. It and the healthy one took turns at being over budget in a full pool. One that has half its part of a full pool is now not held up.
- A change to the barring of hosts counted each retry of a bad task against its host. With one bad task in five, three sound hosts of four were barred, and the healthy campaign ended 18% late.
- A model tester found three more. Half-read tasks behind a held cartridge counted as neither held nor stalled. With a quick library, a campaign was back within milliseconds. One that returned had lost its group's turn.

## The checker

`claims` excuses only the yields that a campaign's own history shows, and that the recorded decisions allowed. Both of the first two runs of the lab's `yields` broke it, and both times the judge was changed.

| run | finding | change |
| --- | --- | --- |
| seed 1 | 27 deletes with no yield in the history | A history keeps 200 lines, and those had gone. The scene now records it as it grows. |
| seed 2 | A sound campaign stood aside | Its tasks took 1 s, and a campaign of 0.2 s on the same files had crawled beside it. That is the rule for slow campaigns, which the judge did not know. It now asks for such a quicker task, waiting all that time for a shared file. A review found that this excused most yields of any two overlapping campaigns, so the quicker must also be unpaused, and have no need of some copy that the slower pins. |

That judge looked at neither the budget nor the drives. It now follows the manual's rule, from the backlogs and visits in each status (`checker/holdups.py`), and seven forged histories show that it does.
In turn it no longer asks for a sharer that is twice as quick, which the rule never did. Seed 2, on full cores, showed the difference: two sound campaigns of 0.5 and 0.2 s stood aside, over budget, with all drives idle for at least 13 s.

Adding that condition to the scheduler was tried, and lost. With four slots, equal tasks and one campaign on every second file of another, the smaller ends after 81,500 s if the larger yields, and has not ended after 100,000 s if not.

The same run found a fault: the campaign that pinned 0.5 MB stood aside before the one that pinned 4.2 MB. Slow campaigns were weighed by their held tasks' bytes, and so all alike.

## A review of that judge

A second model compared it with the manual, and found it laxer in four ways. Eight forged histories that it had passed now fail.

| It excused | Now |
| --- | --- |
| any yield of a scene's sick campaign, even if nobody waited | the statuses must show the holdup, for the whole time |
| a sick campaign that stood aside though it could run, with busy drives | only if it is paused, has no workers, or its last eight tasks have failed |
| a yield after the campaign had been resumed | the same |
| a quarter of each time, which is 3 h of 12 | 2 s. Real yields of sound campaigns showed at least 13.3 s of 15 |

Dropping "twice as quick" was right, since the manual has no such condition. The 111 yields in the record of seed 2 still pass.
A first version asked idle drives of every campaign with failing tasks. An earlier record refuted that: only its failing tasks were left in the buffer, and they had all failed in a row.
The judge still cannot see the real budget, and takes the lowest. Nor does it check that a sick campaign is the cause of the other's wait.
