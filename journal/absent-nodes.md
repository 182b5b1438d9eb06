# One absent node, one paused worker

## The problem, and two wrong guesses

The [check from outside](independent-check.md) saw no commit for 21 to 71 s while one of four storage
nodes was cut off, and for 31 and 35 s while one of two workers was paused. We blamed the small buffer
both times. The records said otherwise.

**The node.** In the worst cut, all five campaigns had been submitted or resumed within six seconds of
it, and had no commit. A campaign ran only once every node had passed a barrier. In other cuts the
campaigns had simply run all but the tasks with an input on that node.

**The worker.** The other worker was connected, and started nothing for 34 s. Its disk had been full
for 7 s, two faults earlier. Each campaign that barred it had doubled the next one's bar, and a bar
held although nobody else was left. The statuses were not recorded in enough detail to show the bars;
a scripted site gave the same stop.

## New claims

| option | verdict |
| --- | --- |
| Run the campaign at once, and hold back only the answer | Safe, since the core has already given those copies up. But the campaign's active span must begin before its first attempt and after the last such delete, and cannot do both. Not built |
| Have the node ignore deletes on a connection that has been silent | Rests on clocks, and a process can be paused between the check and the unlink. Not built |
| Keep one delete in flight for each node, so that few are in doubt | Would slow every release, and tasks cannot fetch from a node that is cut off, so few are in doubt anyway. Not built |
| Wait only for nodes that owe an answer about one of the campaign's own files, and decide no delete for a node that is away | Chosen. A new leader knows neither, so it waits for every node once |

A test for this found a breach of promise 1. On a new connection the barrier went out ahead of the
deletes that were sent again, so a submission could be answered just before one took effect. Two
trials of a search for gridlock hit it within minutes of that; 10,000 ordinary seeds never had.

That was not enough. A campaign that still had to wait kept its claims, filled its budget, and stopped
all that shared its files: the check saw 49 and 52 s of silence with over a thousand tasks free to
run. It has been promised nothing yet, so it now goes back to the queue until the barrier passes.

## What stranded tasks pin

A task with one input on the absent node keeps its others on the rest. With a hot file there, its
readers filled them. Sixty scripted sites like the check's (five overlapping campaigns, room for a
fifth of the files, a grace too long to matter) counted the tasks left undone that had no input there:

| what those tasks pin | hot file away, 17 sites | the other 43 | a campaign that shares nothing with the hot one |
| --- | --- | --- | --- |
| is not counted | 13,328 | 0 | stops |
| counts as backlog | 14,403 | 3,338 | goes on |
| counts as held tasks do | 14,459 | 0 | goes on |
| the same, and the hot file is read again | 0 | 0 | goes on |

The second was tried first, and the check caught it: 48 s of silence with 279 tasks free to run.
Backlog has a lower limit, meant for busy campaigns, which stopped the others with most of the buffer
empty. No budget helps those that share inputs with the hot file's readers, since promise 1 keeps what
they stage. Reading every file of the node again that early would make a slow restart cost mounts.

The last row then failed on real processes too. The scripted files were all small, and the check has
some of a tenth of the buffer: one of those, stranded, spent a whole budget. So only the readers of a
hot file are counted, which is what stands. Scripts with such files, late campaigns and a node that
had lost only the leader found two more stops in 50 sites: a drain for a new plan waited for the
absent node's answers, and a hot file whose arrival it never reported was not read again.

In the check's next seven cuts of 80 s, no silence over 10 s had more than 50 tasks free to run. The
longest silences were still 4, 8, 16, 16, 21, 43 and 60 s. In the last, a `cancel` just after the cut
left 82 deletes unanswered, and every new campaign read one of those files.

## Before the lease ends

A node that is paused or cut off closes nothing, so the leader used it for 15 s more. The check saw all
commits stop for up to 10.05 s. `bench/silence.py` shows it with `SIGSTOP`, on 24 slots that commit about
56 tasks a second. Ranges are of three tries, on a machine with far more work than cores.

| one node paused | longest gap, before | after | commits meanwhile, before | after | mounts, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| of 4, for 20 s, files of 20 kB | 3.3 to 5.2 s | 0.3 to 0.4 s | 306 to 326 | 1,067 to 1,077 | 67 to 69 | 71 to 77 |
| of 4, for 20 s, files of 1 MB | 18.3 to 19.1 s | 0.3 to 0.6 s | 19 to 24 | 809 to 878 | 98 | 114 to 118 |
| of 12, for 20 s | 0.4 to 1.6 s | 0.2 to 0.3 s | 427 to 551 | 1,094 to 1,104 | 65 to 70 | 69 to 72 |
| of 4, for 8 s | 2.8 to 3.4 s | 0.2 to 0.3 s | 75 to 165 | 401 to 409 | 32 | 32 to 40 |
| of 4, six times for 1.5 s | 0.5 to 0.8 s | 0.4 to 0.8 s | 685 to 696 | 715 to 821 | 58 to 65 | 62 to 63 |
| of 4, eight times for 0.7 s | 0.4 s | 0.3 s | 914 to 934 | 939 to 941 | 58 to 61 | 60 to 61 |

No try staged a file twice. The first and third rows had 6 to 13 failed attempts before, and no row has
any now. With four nodes, half of all outputs choose the silent one and a quarter of the fetches go to
it, so every slot was waiting within a second or two. Small transfers timed out after 5 s, and commits
came in bursts that far apart. Large ones wait 30 s, so the stop outlasted the lease, which the manual
had given as its bound.

| option | verdict |
| --- | --- |
| A shorter lease | Each false alarm would cost a new hello, a check of the node's outputs and its queued reads. Not built |
| Each worker hedges a slow store, and gives up a slow fetch | A worker cannot tell silence from a busy disk, and would add load where there is too much. The leader would go on sending it tasks for that node. Not built |
| The core polls nodes, as it does workers | A barrier waits for unlinks, the leader's inbox can lag, and a simulated pass would poll tens of millions of times. Not built |
| Nodes beat four times a second, and the link reports 1 s without a frame | Chosen. A busy disk does not stop the beats. The node is then used as little as one that is away, but nothing of it is given up |

Two rules keep a false alarm cheap. Both wait for as long as acting would cost.

- **A transfer or a fetching attempt waits for as long as it had run.** If all were cut at once, a node
  that stalls every few seconds would never finish a large file.
- **Queued reads are taken back after one mount and unmount.** At a real site that is longer than the
  lease, so a hiccup costs no mount. In these runs it is 55 ms, hence their few more mounts.

In the check's part `storage`, the four short faults that silence a node cost 0.4, 0.5, 0.5 and 2.3 s,
and the two long cuts 1.0 and 9.6 s. No task was free to run in any gap over 2 s. The leader called a
node silent six times, once for each, with a load average of 90 to 180 on the machine.

The leader sees only its own link. A node that workers cannot reach, or whose disk hangs, still beats,
and is left to the transfers' own time limits.

A 20 s pause of one of two workers halves the rate, with no gap over 0.2 s. That of the tape service
stops commits once the staged tasks have run, and costs its own length and no more.

### A hot file on a silent node

A later run of `storage` broke `goes_on`: no commit for 10.2 s, and no start for 15.5 s, with 142 tasks free to
run. The cut-off node held the hot file. Its readers pinned 4.7 MB of 12 elsewhere, so their campaign was over
budget, and every free task had an input on tape that it also claimed. The file came again after 25.2 s, which is
the lease and then a sixth of the grace. We had made silence count for everything but this wait. Earlier runs
passed because the hot file lay elsewhere.

| option | verdict |
| --- | --- |
| Shorten the wait for every absent node | A restart would then recall a file again. Not built |
| Delete the copy on the silent node | It is good, and claimed: against promise 1. Not built |
| Take the copy off the books, and put it back when the node wakes | A second way to square the books, beside the hello, with copies half-reported in between. Not built |
| After 5 s of silence, close the connection, and treat the node as away | Chosen. A node that restarts closes its own connection, so it keeps its 10 s. The price is a write-off 9 s sooner, in this case only |

At first the core also forgot the node in the step that closed its connection. The trials called that "recalled
twice" in 3 of 5,000 fresh seeds, since the leader had not yet seen the connection end. It now waits to be told, as
for any other, which is less code. The trials' rule is unchanged, and does not ask whether the closing was due.

A node that is killed with the hot file can still stop those tasks for 10 s, since nothing tells it from a restart.

## Silent workers

Lifting the cap on duplicates for any worker that has been quiet would also lift it for a slow pool of
one-slot pilots. So a quiet worker is polled. The poll is an `Assign` with no attempts. We thought it
harmless that an older worker ignores it, but one with a long task then got no work for its free
slots. A worker now says in its hello that it answers polls. If most workers are silent, nothing is
done, since a leader that is behind with its inbox would look the same.

With the other worker's disk filled shortly before, five pauses of 35 s cost at most 0.9 s without a
commit. The old code lost 0.6 and 8.7 s in two such tries, so the 35 s was not seen again there.

## Rehearsals that end late

Two rehearsals at time scales of 1,500 and 2,000 ended 5% after their simulations. We took the cause
to be the least wait for a duplicate, a quarter of `worker_grace_s`, which does not shrink below 0.5 s.
A tenth of that workload, on three drives, does not bear it out:

| | median wait for a straggler's duplicate | last read | last commit |
| --- | --- | --- | --- |
| simulated | 7,233 s | 230,554 s | 244,912 s |
| at scale 2,000, where that wait is 1,000 s | 7,155 s | 232,303 s | 251,115 s |
| at scale 8,000, where it is 4,000 s | 7,770 s | 233,099 s | 251,976 s |

Both rehearsals end on the same task, which is large and fails once. The simulation ends on others. The
cartridges are equally long, so rounding the sizes changes which are read last, and the end is set by
the unluckiest task among them. Eight simulations of a million files, whose sizes differed by under
0.2% on average, ended between 3.71 and 3.78 days.

So the wait stays. It is what keeps a failed relay, or a hiccup among short tasks, from causing
duplicates, and no run time or round trip foretells those.
