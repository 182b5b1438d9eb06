# Tasks that nothing links to a stalled campaign crawled beside it

**Open** in part: see the end.

**Found** by [the lab](../checking-the-fixes.md#a-crawl-beside-a-stalled-campaign), in `stalls` and `pause`, and traced by a model with `status` every 2 s and the lab's load in virtual time.
In `stalls`, on seed 2704, two newcomers stood still for 170 s with half of the buffer free. There were three causes.

**1. Room was kept for a task that could not run.** The guard refuses an early read that would take the room of the next tasks beside what sick campaigns hold. But those tasks were waiting for the stalled
campaign's own files. So the newcomer's large file was refused, nothing moved, and the last resort read for the first task, past every budget, one at a time. Each such read
gave the stalled campaign one more file. In virtual time it came to hold nine tenths of the buffer, the rest was full too, and the newcomer never began.

*Fix.* That rule rests while the first task waits for another campaign's owner or pool, as it did for a task that is held. The proof against gridlock never relied on it.

*Built and dropped:* putting the held-up campaigns last in the fixed order as well. It cured the same seeds, but a campaign that came later and shared their files then went before them. That order left 0.4 of 12 MB
spare, and a seed crawled that had not. Leaving out the last resort for such tasks changed none of 35 sites.

**2. Reserves were kept for campaigns that could read nothing.** With that fixed, the lab's newcomers still stood for 27 s. In virtual time all 7 MB that were free were reserves, 6 of them for
campaigns whose every remaining file waited for the stalled one. The newcomers had 0.5 MB each, and a file of 1.2.

*Fix.* Others may use such a campaign's reserve until it can read again. It still counts when windows are set, and when it is judged whether the stalled campaign's files all fit. Otherwise the stalled one would have got the room.

**Tests.** The last two in `tests/core/recall/test_filters.py`. Each failed without its fix.

**Reruns.** The whole of `stalls` on seed 2704, with the first fix alone, broke `delays_only_the_linked` once, in those 27 s, and kept every other check. With both, on a quieter machine, the newcomers of its first two scenes took about 13 s and 20 s, and never stood still. That run was stopped there, unjudged, and `pause` was not run again.
In virtual time the newcomers of one seed took 120 s before and 8 s after, and those of another 32 s and 7 s.

**Cost.** `bench/schedule.py` and `--hard` met all 22 targets on seed 1, with [the days that they had before](r21-newcomer-waits.md). A campaign that can read again may have to wait for its reserve until another's tasks have run.

**3. Less room is slower where room sets the pace.** In `pause` each order waits 9 s for its mount, so the pace is what may be on order. A newcomer beside sick campaigns starts with a small window: on seed 2703 it had 0.5 MB on order, with 7 MB free.
In virtual time, with drives that do not linger, the two newcomers took:

| site | seconds |
| --- | --- |
| empty, 12 MB | 50 |
| empty, and smaller by the 5.4 MB that the stalled campaign holds | 95 |
| beside the stalled campaign | 114 |
| likewise, with orders three times as large | 122 |

The step from 50 to 95 follows from the cap, since nothing is evicted. The rest is the price of not handing a newcomer all that is left before it has shown that it can finish a task; with long tasks it is a factor of 2.3.
It was left. `test_a_newcomer_beside_a_stalled_campaign_is_as_fast_as_in_the_room_that_is_left`, in `tests/core/test_scheduler_known_issues.py`, is expected to fail.

Even those 50 s keep only 3.9 slots busy, where the check asks for 4. So `pause` can break `delays_only_the_linked` with no stall to blame. The check was not changed.

**The scene with failing tasks.** Held tasks now keep their sharers out only at seven eighths of the buffer, so the scene never came to rest. Twice as many failing tasks were tried first. They came to pin 91% of the buffer,
the newcomers stood still with less room left than their largest file, and commits still trickled after 400 s. So the old workload is now played twice. With `retries = 100` it stops its sharers, and is judged as before. With held tasks, the sharer and the newcomers must all end.

In one run on overloaded cores they did. The first scene broke the check in two ways. Sharers were told to add workers, which is mended. And the newcomers kept 2 to 3 slots busy with 7 MB free, where the check asks for 4. That looks like the third cause, and is open.

**Later,** the lab's load was played in virtual time again. That guess was wrong: [three other causes](../a-ceiling-on-stakes.md#newcomers-beside-stalled-campaigns) were found and mended. The third cause above remains.

**The same files were counted twice.** `stalls 1` later kept every check, but `pause 1` never came to rest: a campaign with several inputs a task did one task a mount for 220 s, with 5 MB free. The lab's load in virtual time,
with mounts of 9 s, did likewise on one seed of six. The guard takes from the spare room what is on disk ahead of its turn, and what stalled campaigns hold. A stalled campaign's file that a later joined task reads is both: 3.1 and 4.8 MB, with 5.3 in use.
So owed reads were refused, and only the last resort read. The two together now count for no more than is in use, and that seed takes 198 s in place of 532. The proof against gridlock does not use that sum.

That did not cure the lab. `pause 1` again had not come to rest after 400 s. The same campaign did 4 tasks in the last 100 s, with 7.4 of 12 MB in use, of which 3.1 were its own. So either the lab's cause was another, or there are two. Four small sites
built after it did not crawl.

**Room was still kept for a campaign that was held up.** The lab's own record of submissions and commands, replayed in virtual time with mounts of 9.5 s, crawled as the lab had: 1 to 4 commits each 25 s for 300 s, by the last resort.
It is the first cause again. The guard's rule rested only while the very first task waited for the stalled campaign. While that task could run, it refused owed reads, to keep room for the next ones.

*Fix.* The rule rests while the first task's campaign is held up. The proof against gridlock does not use it. Seconds from the last submission until rest, in steps of 25:

| mounts of | 8 s | 8.5 s | 9 s | 9.5 s |
| --- | --- | --- | --- | --- |
| before | 200 | 125 | 275 | 525 |
| the fix | 150 | 125 | 175 | 200 |
| lending more reserves, alone | 225 | 125 | 175 | 175 |
| both | 100 | 125 | 175 | 175 |

On 90 small random sites, the sharer committed more beside the stalled campaign in 19, and fewer in 6 (at worst 8 tasks for 25). A later joined campaign with files of its own
had not ended after 3,000 s in 43 of them before, and in 24 after, all among those 43. In the two that were looked at, the stalled campaign and the sharer held 82% and 99% of the buffer.
The last test in `test_filters.py` is one of the sites: 35 tasks before, and 88 after.

*Tried, and not taken:* lending more reserves. A campaign is not counted as held up if its files are kept out only for another reader's sake. So 4.2 MB of the 5 to 6 that were free stayed reserved for campaigns that could read nothing.
Having `Budgets.note_passing` consider all campaigns, while any is held up, frees them. No small site showed a gain, so it has no test.

**`pause 1` still ran out of time,** in one run on a loaded machine. It no longer crawled: the joined campaign did 27 to 55 tasks each 40 s. But the load submitted it only after about 300 s, and commits stopped between 440 and 480 s, where 400 are allowed. **Open.**
