# Beside a campaign whose tasks all fail, each failover let some more work run

Found by the trials of `tests/trials/sick.py`, on seeds 131 and 169, and on 3 of the next 65 or so that were tried.

**How it showed.** On a site at rest, a failover let other campaigns commit. It was first taken for work that the old leader had overlooked.

**Cause.** The new leader was the one at fault. It had forgotten the breaker, took the failing campaign for a healthy one, and read for it past the limits on sick campaigns: on seed 169 from 52 kB of 60 to 55.
Its sharers ran on those files. Once the breaker had tripped again, the campaign also got another 16 scouts.

**Fix.** A spell of failures goes into the log, with its scouts. A new leader starts with the breaker tripped, and makes 16 quick probes. Workers that merely return to it are not spared as newcomers.

**Wrong guess.** That the breaker alone would do. A failing campaign counts as stalled only once it has a task to probe with, and a new leader orders reads before it has listed the staged tasks. It now counts as stalled until then too.

**A second cause,** on seed 2220, needed no failing campaign. The limits on backlogs are lower after the buffer has been full, and that memory faded only as files moved. At rest it kept a bar up, which a new leader did not have. It is now forgotten at rest.

**Tests.** `tests/core/tasks/test_blame_failover.py`: `a_new_leader_reads_nothing_more_for_a_campaign_whose_tasks_all_fail`, and the next. The trials' check now covers every site.

**Cost.** `Suspected` has a new field, and there is one such record for each trip, scout and recovery.

## What is left

On 2 of 600 fresh seeds (3140 and 3333), a new leader reads one more input of a task with several inputs that sick campaigns leave no room for, and a sharer with one input a task commits on it.
That happens under its first plan. It then finds the blockage, plans again, and stops as the old leader had. On 3333 each of four failovers took one file, and on 3140 only the first did. The guard grants each, so the cap and the proof hold.
On a third, 3540, the old leader's filters shut a campaign with several inputs a task out, and the new one's did not. That was not traced further, and nor was 4167, the only one of 400 more.

Forgetting the cramp at every standstill, and not only behind a bar, cured 3140 no better. Ordering nothing until the second plan was not built: with 200 million files that would idle the drives for minutes after a failover, to save one read.

Under the steering, seeds 3333 and 3540 pass: a new leader books no file of a failing or paused campaign until it knows the backlogs ([the entry](../steering-against-the-tests.md)). Fresh seeds showed [further causes](../room-beside-the-sick.md).
