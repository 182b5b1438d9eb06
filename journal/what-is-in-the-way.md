# Checking `why` against what would help

## The problem

`why` was tested on cases that its author had thought of. The [independent check](independent-check.md) twice found it
blaming the drives while they stood idle. Nothing measured how often it was wrong.

## What is the truth?

A cause is real if removing it helps. So `bench/why.py` forks a simulation every few days: once as it is, and once for
each remedy, which is twice the workers in a pool or a campaign suspended. It compares what each campaign commits in the next
day. An answer *misses* if some remedy gains 50% and none that it names gains half of that. It is *idle* if what it
names gains under 5%. More drives and a larger buffer are not tried, so those answers are judged only by what they leave out.

The first version named a pool and a campaign alike, and so found 101 idle answers of 350 on the hard sites. Nearly all
were its own fault: a group's pool has the group's name.

## What it found

| `why` said | The truth | Cure |
| --- | --- | --- |
| "it goes at the pace of 8 drives" | It rode with a larger campaign's sweep, and went up to 26 times faster without that | Rivals were those whom other visits were *for*. They are now those whose bytes the drives read |
| "it has 25% of the reading of 8 drives" | Twice the slots gave it 90% more | A campaign with first call on the drives is fed just what its pool takes, so it has no backlog. A full pool now counts without one |
| "drives", all of them idle | Its last file led another campaign's task, which waited for a stalled one | `why` asks the gates who keeps each kind of file out, instead of reasoning again from the budgets |

On sites 500 to 504, misses fell from 21 to none. On the hard sites they fell from 19 to 12 of 350. On 24 fresh sites, 11 of 357 miss
and 26 are idle.

What is left is mostly of three kinds. With a pool that is down for the night, `why` names the pool, and the day's gain comes from a
rival. A campaign gains from the suspension of one that takes its drives only at some hours, and the look fell between those.
And a rival is named that has the drives now, though the campaign would not use them: that is idle, but not false.

## Chains through tasks that have committed

The same check found tasks that waited for a stalled campaign with nothing linking them to it. The first guess was that the
links were only as old as the last plan. That was half of it. They came from the guard's clusters, which are made of the tasks *as
declared*, even those of finished campaigns, so that every leader finds the same ones. No new plan could have cut them.

Chains now run through open tasks and unread files alone. A campaign that has had files read since the last plan, and has now
stopped at the gates, gets a new plan. That ends, since each such plan needs a read. Whether a campaign is *tangled* now outlasts a plan:
before, each plan let it leave some more files on disk.

Long chains did not show the fault: the first two tests passed on the old code. It takes short ones whose last task lies far
away. Those left up to 7 of 600 tasks waiting, and now none. The checker's `stalls` part, which had broken on seed 7431
with 140 such tasks, then kept every promise on that seed and on 7432.
