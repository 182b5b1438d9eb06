# A ceiling on stakes

This follows [mounts-and-sharers](mounts-and-sharers.md), and uses its words. All figures are from virtual time, and each is one run.

## The crawl

Site 10021 has a tight buffer, a chain of linked tasks over the whole archive, and 300 requests. From day 4 the drives read for 5 to 15% of the time.
We had blamed the pool's outage, and then the sharers' two thirds. That rule is only for tasks with one input, and stakes were at 55% before the outage.

The requests were the cause. Each leaves its files on disk for the chain. Starting the chain's task on such a file frees it, and leaves two overlaps and two calibrations instead.
Nothing but the guard bounded that, and the guard keeps room for just one task. The stakes' limit only changed the order in which tasks start.

f013c15 cannot read the site's groups. Without them it read for 31 to 63% of the time outside the outage, with stakes of 60% on day 4.5, where 200 CPU-seconds were used up. So it had not crawled yet, and we do not know whether it would.

A small scene shows the same: a chain of 999 tasks, a buffer of 100 files, and 60 requests of four scattered files. The chain took 85,453 s, against 9,136 s alone.

| Change | Files read in the scene, by about 8,000 s | Drives reading on 10021, days 4 to 6 |
| --- | --- | --- |
| none | 752 | 5 to 15% |
| Grant each turn of the guard's order its own room, and not that of the tightest of 512 | 763 | 8 to 20% |
| **That, and a ceiling** | 1,105 | 40 to 45% |
| Also without the rule that changed method when relief backfired, and with small campaigns overtaking | not run | 51 to 54% |

The ceiling counts whole files: what a task would leave on disk, less what it frees. It binds due tasks, relief, lists, visits and requests alike.
Site 2382 still ends in 24.53 days. Site 2338, which clogged under small changes, ends in 32.06.

| Failed | On day 2 of 10021, against stakes of 61% and 53% of the drives |
| --- | --- |
| Relief only by tasks that add no stake | 74% and 16%. The guard's order then takes over, and that order changes with each campaign that is let in |
| Rank relief as if each task started alone | 70% and 41% |
| Follow the guard's order only when nothing is owed | 59% and 52%, and a tenth slower in the scene |
| Let a request wait for the guard's headroom, instead of taking a seat | No change. Most of that site's requests are too large to be without one |

**Small campaigns starved too,** from the first day. One that needs a seat could not lead while the chain had a task due, and could not overtake once stakes passed half their limit, or at all with one input a task.
Now either kind overtakes if it adds at most a sixteenth of the buffer, under the ceiling. On 10021 that helps little, since the ceiling is soon reached, and [requests still wait for days](bugs/stakes-fill-the-buffer.md).

A drive is no longer offered cartridges whose tasks it may not start. Those tries were two fifths of the simulator's time on 10021.

## Requests that waited 56 hours

On site 10007 a production has no workers for 5.6 days. On day 6, every request that still lacked a file wanted one that this production claims, and it held 80% of the buffer.
Promise 1 keeps each such file on disk until its pool is back. But it does not force the whole wait: the oldest request needed 2.9% of the buffer, and 24% was free when it came.
Most of that was the healthy production's reserve. Letting it in whenever stakes are under their ceiling changed nothing, and it was left.

## Newcomers beside stalled campaigns

We played the load of the lab `stalls` in virtual time, with its sizes and timing. Its two newcomers usually take 8 to 10 s, and the check breaks at about 45.

| What the lines showed | Change | The newcomers |
| --- | --- | --- |
| The stalled campaign held 6.6 of 12 MB, and its sharers' stakes another 4. A file of 1.2 MB had no room | Sharers stop at half, not two thirds, while any task has several inputs | From over 100 s to 12. That run also counted the stakes in the half, which at two thirds had not helped |
| A file found no gap, so the cap was gathered on one node. The stalled files stayed on the others, and were still taken from that node's room. Every window was 0 | Budgets count what nodes hold beyond their shares as part of the buffer | From over 20 s to 8 |
| With 7 MB free, 11 MB were reserved, mostly for campaigns that waited for one whose tasks were between retries | Their reserves are lent, as beside a stalled one | From 20 s to 8 |

The real lab had kept every check in one run before these changes, so the fault depends on the seed or the load.

**Held tasks still stop their sharers at seven eighths.** In a buffer of 30 files, a stranger with two inputs a task ends its 50 tasks in the last three places, in 1,490 s.
Those places would give the sharer 60 more tasks of its 1,000, once, and then nothing at the site could run. That would break the promise that a stalled campaign delays only its sharers.

## Rules that gain nothing

Three of the last entry's rules were switched off together on 46 fresh sites between 6000 and 6059. The days moved by 0.13% in the mean, and by over 1% on four sites. Each rule was then switched off alone on those.

| Rule | Without it | |
| --- | --- | --- |
| A resting visit gives way only to one that is likely to last | 0.976, 0.982 and 1.058 of the days | Deleted |
| A new plan starts the tasks under way before it weighs stakes | no site moves by 1% | Kept: without it the ceiling would count running tasks' inputs |
| "Short first" only among campaigns with the same pools | no site moves by 1% | Kept: the old form is no shorter, and loses 3.5% on site 2207 |

One new rule was tried. A campaign whose pool has come back before might fill a third of the buffer while the pool is away, not a sixth. Of 17 sites with nights or weekends, one gained 2.3% and no other moved by 1%. It was left out.

## A rule that had to come back

We took the ceiling to replace the rule that judges relief by its result, and deleted that. Sites 2382 and 2338 did not need it, and 58 sites from 6000 took 0.9999 of their days with all these changes.
That was wrong. The test of site 2032, which we had not run again after the last changes, failed: 24.82 days, against 23.67 with the rule. The ceiling spares a campaign that a stalled one holds up, and without that exception it took 24.08.

The rule is back. The figures above for the whole design, and most in the manual, were measured without it. Of sites 6100 to 6129, it took 6107 from 57.42 to 38.95 days and 6118 from 31.53 to 31.49, and changed no other.
It also took 6158 from 31.26 to 30.60, which is just within 3% of its rival; the manual's count still has that site as a miss.

## The result on fresh sites

Of sites 6100 to 6199, 13 are over 3% behind the best rival. **The target of one in twenty is far off.** The eight worst were also run on c20d9215. Seven took the same days to within 0.4%, and 6158 took 32.14.
So these changes neither caused those misses nor cured them. Their causes were not traced. Sites 6000 to 6059 had only 3 misses in 58, and two that passed 100 CPU-seconds.
