# What still made a request cost more than it asks for

## The problem

After [sealing](sealing.md), a site took 50 to 91 submits a second where 200 were wanted. At 200 million files its slowest `status` took 0.4 s, the first `inventory add` that an open campaign took in 9 s,
and a restart 55 to 62 s. At 2 million, 100,000 ended campaigns made a restart of 8 s one of 29. The profiles had been called flat.

They were flat because they showed CPU, summed over a run. Three other instruments found the causes:

- **Appends counted for each call.** Wrappers noted how many appends ended during each part of a submit. That number does not depend on the machine's load.
- **Stalls, one by one.** A beat on the loop every 5 ms noted the thread's CPU time. Whenever over 50 ms had gone, it wrote out the stacks that a thread had sampled since the last beat.
- **Real history.** The 100,000 campaigns were submitted and cancelled through the API, in 25 minutes, and not put into the log.

All figures here are single runs at a load of 40 to 130 on 32 cores. [The manual](../docs/reference/performance.md#a-large-inventory) has those of the release.

## Submits

Eight clients that each wait for their answer make 200 a second only if an answer takes 40 ms. A submit waited for **3.8 appends**. Half of those were an empty append, which gave a request that had been held up the time to show that its connection had ended.

| change, each on top of the last | its own gain | submits a second, at a load of 120 |
| --- | --- | --- |
| before | | 43 to 48 |
| A submit with `Carousel-Call` waits 5 ms for a hang-up, beside its own work, and the connection is looked at after that work | 3.8 appends fell to 2.5 | 53 |
| A new `Client` takes over the thread and connection of one that was closed within a second | the client's CPU fell from 6.5 to 3.3 ms, and the leader's from 7.6 to 6.6 | 70 to 74 |
| A resident opens the selection three times, not five, and hands nothing to Arrow's or Polars' threads | 1.97 to 1.14 ms in a loop, and three switches of thread to none | not measured by itself |
| A process's threads take turns at reading campaigns | 5.0 to 1.3 CPU-ms in a loop of eight threads. On a cluster, half the switches, and 6.8 to 5.6 ms | no gain that the noise did not hide |

At a load of 25, before the last of these, the rate was 99 to 120, and a submit spent 32 ms in the leader: 6 in a resident, and 21 in two appends. The other 30 went on the client's own threads, which cost more CPU the more cores are free to fight for the interpreter lock.
Leaving out the pause after each append gained nothing: 104 to 114 against 110 to 120, three times each in turn.

The pause of 5 ms is about what an append takes on a quiet site, but does not grow with the load as that did. So a held-up submit whose hang-up comes more than some 5 ms behind it is now more likely to act. The contract allows that: a change with no answer has happened whole or not at all, and a submit undoes no later change.
Commands, and callers without the header, keep the append.

One loop for all a process's clients would have been less code. But a `watch` runs on the loop, and is told to make another client there, and one client's reading of a large list would hold up the others.
A client is taken over only if the folder's settings, tokens and authority are unchanged, and never in a forked child. A process that closes one client, as the command line does, keeps nothing.

The 1.9 appends that are left are one in flight and the submit's own. Only several appends in flight would take that down.

## Stalls at 200 million files

Fresh memory came at about 150 MB/s on this VM, so the loop must not touch a new byte for each task.

| on the loop | held it for, CPU-s | now |
| --- | --- | --- |
| Each plan's flags of open tasks. With one held task, a second pass | 0.3 to 1.7. One such stall came 5 s before the leader gave up its term as slow | 0.06 at most: a bit for each task, or one for a part that is all alike, unpacked in the plan's thread (`plan/stills.py`) |
| A count of the buffer whose thread took longer than the count stands was made again on the loop, every 4 s | 0.3 to 1.5 | never. The thread copies by parts |
| A follower's first piece of an open campaign copied its list | 2.4 | the list gets its spare rows when it is loaded |
| A new leader's first `status` looked for doubted outputs in every page | 0.6 | under 0.05 while few pages have commits. Late in a pass it is as before |

The longest stall in a run of the same steps fell from 2.4 s to 0.16.

**Each new leader searched the whole inventory for each open campaign's files**, since it could not know how far the last had got. That took 30 s and a bulk process, in which a coordinator peaked at 25 GB, and an `inventory add` waited 35 s behind it.
The record `Searched` now says how far, and replaces the leader's own note of that.

A restart counted the claims (10 s) and copied the open list (7 s) after it had read the inventory, and the new leader then numbered the tasks (4 to 8 s). All three now happen beside the inventory: 77 s to a new commit fell to 54.
A follower pays for the numbers with 0.8 GB.

## A crowd with staged files

With 10,001 campaigns, 978,000 files staged and eight slots, 99.8 to 100% of the slots were busy. But `status` took a median of 0.13 s. Three passes over the crowd were nearly two thirds of that: for the forecast (19% of the leader's samples), for alarms (10%), and for rivals (3%).
The first two now touch no idle request, and the median was then 0.073 s. The survey's 250 rows a second held the loop for 80 to 140 ms, and come in five parts unless there are thousands of workers.

## History

**A leader never let go of a cancelled campaign.** Its tasks still count as open, and that kept its queue. After 100,000 the leader had 2.5 GB and a follower 0.7, and each pass over the unfinished campaigns went through them all.
A new leader made no such queues, so history that was put into the log and then opened had never shown it. A test now walks all that a leader holds, before and after 30 requests have ended. It also found the forecast's marks.

A restart takes ended campaigns in by runs of 256, with one write to the shelf and one count of their outputs: 125 µs each fell to 50 in a loop. On the real site the first answer came after 16 s, not 22.
The first version took **34 s** there. It left possible suppliers to the slow path, and knew them by their command, which is also the benchmark's. It now goes by the name.

This history added 0.33 GB to a follower, where opening its checkpoint alone adds 0.13. The guess was that the C library kept the rest, so a coordinator now has it give freed memory back each minute.
**That was mostly wrong.** A follower falls from 0.79 to 0.60 GB, but one with no history from 0.38 to 0.31. A leader still gained 0.19 GB over 20,000 cancelled requests. Traced over 1,500, the growth was bounded caches, the log's tail, and cycles that wait for the collector.

## The migration, on real processes

0.3.0 made a cluster of three coordinators, with checkpoints, two finished campaigns of 20 and 4,200 tasks, a cancelled one and a waiting one. The new code was then started again and again, with checkpoints made frequent,
and each coordinator and storage node killed itself before each of the first six renames or format marks of each kind that it had not yet died at: 102 kills.
On plain processes the waiting campaign then ended, and after a restart both shelved ones were fetched the same as before. A wiped node was filled again, and all was fetched with another node down. Both were redone, and three audits agreed.
This ran before the changes above; `tests/formats` ran after them.

## The release

The manual's figures are of `625b9ca4`, on sites that earlier code had built. The benchmark now makes its ten plain adds before the ten that are taken in. While they alternated, each met the last one's plan, and both took a median of 1.1 s at 200 million.
That earlier run, with a sampling thread in each coordinator, restarted in 72 s after a stop and 54 after a kill. The 100,000 ended campaigns were not added at 200 million.

**One stall is unexplained.** After the restart with 10,000 campaigns, the benchmark cancelled them all, in 85 s. The three storage nodes lost their links twice in the first 12 s. Alarms then said that fewer than two nodes had room for outputs,
and the next request's first result took 90 s, where the others took 2. The disk had 24 GB free afterwards. The nodes were unlinking a million files on that one disk, which others used too. [A cause was found later](bugs/cancel-stalls-small-files.md).

## What is left

- A restart still reads all history. Not reading it needs volumes that are opened on demand, with sums stored beside them.
- With 10,000 campaigns that all have staged files, a round holds the loop for 0.15 to 0.3 s, a count of the requests' room for 0.17, and one of the wanted slots for 0.14. A search for cycles once took 0.8.
- Each piece that an open campaign takes in makes a whole new plan: 2 to 3 s in a thread at 200 million, which slows whatever else is asked meanwhile.
- A worker keeps the command of each campaign that it has ever run.
- Campaigns of one priority take turns at their first slot. So with eight slots and 10,000 requests, the large campaign had none for minutes.
- The first submits of a rush wait while the residents start.
