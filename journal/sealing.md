# Ended campaigns on a shelf

## The problem

A site that takes 1,000 requests a day has 100,000 ended campaigns in its fourth month. As [dormant ones](many-campaigns.md#ended-campaigns) they took 0.7 GB on every coordinator, and added 2.4 s to a failover of 4.2.
An ended pass over 200 million files kept 4 GB. Reading the code showed more than the benchmark had, whose campaigns had no destination and whose site had no operator:

- Each ended campaign with a destination had a courier, a clerk and an outlet on the leader, made anew at each failover.
- `inventory correct`, `usage`, `audit`, a node's drain, and the hint for a misspelt parent each passed over all campaigns in one turn of the loop. A correction parsed every task list three times.

## The contract

**Sealing is a cache, and no fact.** It has no record, changes no stored format, and each coordinator does it by itself. So snapshots, backups, a follower with an empty disk and the catalogs of 0.3.0 have no new case.

- An ended campaign is *shelved*: its columns and task list go to a mapped scratch file. `campaign.state` is then a stand-in that reads and writes rows there. It never comes back, even if a task is retried.
- If a leader has nothing to do for it, it is also *sealed*: its facts go too, and `Catalog.unsealed()` leaves it out. Any record that may change it unseals it first, and the next step seals it again.
- The object stays, with its class swapped. Code that knows nothing of sealing is slower, and not wrong. Listings, verdicts on outputs, repair and late results have the one path that they had.
- What must be known of all sealed campaigns at once is kept as sums: bytes by pair of holders, and use by owner. A new leader asks whether any *pair* has a need, and opens campaigns only if one has.
- The inputs of all short lists lie end to end, so that one search finds the readers of a file.

## Options

| option | verdict |
| --- | --- |
| [The earlier design](many-campaigns.md#what-was-missed): load from the checkpoint's volumes, by a job, with a table of outputs for what cannot wait | Not built. It needs a second path in the code that removes outputs. A follower does not know the volumes of a checkpoint that it has not opened, and their blobs are collected |
| Bring a campaign back into memory whenever a record touches it | Not built. One repaired output of a full pass would read 3.2 GB on the loop |
| Plain arrays over the mapping | Not built. One flipped bit in `attempt` would make both copies of a winner look like garbage. Each line of 4 kB is therefore copied, and checked against a sum in memory: 8 MB for a full pass |
| A shelf that outlives the process | Not built. It would spare a restart its reading, but has to be consistent with the log after a crash, which makes it a second database |
| Seal only after some hours | Not built. Sealing in the next step puts it into every test and trial that has a redo, a delivery, a restore or a repair |

## What went wrong

- A campaign's queue kept a memory view of the column of failures, and a stand-in's `.data` was at first a copy. A task that was retried after its campaign had ended would have kept its old count.
  It was found by logging every place that read a shelved column whole, during the tests. The view is now the campaign's, and follows the shelf.
- The first restart built each campaign in full and then shelved it: 2.0 CPU-s for 10,000, of which parsing the list and making the views were over half. A small final campaign now goes straight to the shelf, and its list is parsed afterwards, in the background: 0.88 s.
- A checkpoint kept all its volumes in memory until the last was drafted, and a restart read them all before it opened one. Both would have brought the memory back as a peak.

## What it gains and costs

| `bench.ended 100000`, one run each, CPU-s | dormant | sealed |
| --- | --- | --- |
| memory, GB | 0.7 | 0.08 |
| a new leader, and its first `status` | 2.3 | 0.06 |
| opening a checkpoint | 2.6 | **12** |
| listing a node's outputs | 1.1 | **1.8** |
| a whole checkpoint | 1.6 | **4.5** |
| an ended pass over 200 million files, GB | 4 | 0.013 |

The second column had a load of about 100. A restart is the price: no one part is large, and the counting of outputs is a fifth. The campaigns are therefore opened beside the inventory, whose time goes to page faults. That change was not measured by itself.
A model tester took twelve kinds of ended campaign, of up to 70,000 tasks, through wiped nodes, a restore, redos, new destinations and late steps on real processes, and found no wrong answer.
Another found that a damaged shelf, if met in bulk work, failed the request for good. It is now tried again.

## At 200 million files

[The figures](earlier-figures.md#a-large-inventory) are from a shared machine. The 100,000 campaigns were put into the log by a patched leader, already cancelled, since submitting them would have taken half an hour.
The rounds before and after them differ in too much else to show "within 20%". Sampling the leader's loop did show what stalls it, and none of that was history:

| seen | done |
| --- | --- |
| Each count of a large buffer copied the 200 MB of states on the loop. With memory fragmented, that took 1.2 to 1.7 s | The copy is reused. An add that the open campaign takes in fell from a median of 2.4 s to 1.0 |
| Each plan makes a fresh column of open tasks there: 0.4 to 1.0 s | Nothing |
| `status` waited 0.3 s for a forecast that is never ready by then | It does not wait in a crowd. The guess that this was the whole 0.39 s was wrong: the slowest was then 0.33 |
| A new leader scanned all pages for needs before its first answer, and a forecast took a third of its samples | Pages that keep no output are passed over, and a crowd's first forecast waits 10 s. Measured together, one failover took 6.4 s, after 8.4 and 11.5 |
| `Stalls.observe` passed over all campaigns with something staged, for each question | A look now stands for a second for each thousand. Not measured by itself |
| A round passes over 11,000 campaigns with staged files in 0.15 to 0.25 s | Nothing |

**200 submits a second was not reached.** The profile is flat: the request's handler is a ninth of the leader's samples, and the core a tenth. Reading a campaign costs the client 0.9 CPU-ms, and resolving it a resident 2.7.
Eight threads that each make a new client keep their process at 0.8 cores at 59 a second, with the leader at 0.55. A new client now skips the search for a leader that its process has just found, whose gain the noise hid.

## The commit rate

`bench/coordinators.py --files 300000 --connections 100 --slots 10000 --rate 3000 --processes 2` ran for 12 s, three times for each release in turn, at a load of 60 to 110. Both kept up, and no commit was wrong.
The leader took 0.43 to 0.47 cores in 0.3.0, and **0.50 to 0.56** now. A commit's p99 was 149 to 254 ms, and is **339 to 397**.

A quiet VM confirmed it at 20,500 a second ([the command and the runs](../docs/reference/performance.md#commits), at `e89a058d`). The leader took 0.83 to 0.90 cores in 0.3.0, with a p99 of 376 to 609 ms.
It is now saturated, at **0.98 to 1.04**, with a p99 of **1,174 to 3,268**, and one run of three made only 18,332 a second.

Three leaders were then sampled with `py-spy --gil`, for 12 s at 200 Hz, at 8,000 commits a second with 80,000 slots. Each is one run on a busy machine. The first two ran side by side, and the third later.

| samples in | 0.3.0 | 0.4.0 | 0.4.0 with prefetching |
| --- | --- | --- | --- |
| taking in news and stepping the core | 665 | 954 | 678 |
| of that, applying records | 65 | 182 | 79 |
| the forecast's replay | 68 | 16 | 40 |
| the search for stragglers | 7 | 11 | 2 |

**The first guess was wrong.** The forecast and the stragglers had 14% and 8% of a profile at 3,000 a second, but here each has under 1% of 0.4.0's 1,765 samples.
The growth was in the loops that [had lost their prefetching](node-transfers.md). So that was put back, and the full command ran four times in turn with 0.3.0, on another quiet VM. No commit was wrong.

| | commits a second | median wait, ms | p99 wait, ms | leader's cores |
| --- | --- | --- | --- | --- |
| 0.3.0 | 20,376; 20,526; 19,425; 20,613 | 213; 140; 274; 141 | 718; 454; 691; 357 | 0.93; 0.85; 0.93; 0.82 |
| 0.4.0 with prefetching | 21,544; 22,205; 21,544; 20,446 | 440; 1,133; 587; 1,386 | 1,273; 1,762; 1,980; 1,862 | 1.00; 1.03; 1.00; 1.04 |

**So the second guess is at most a part of it.** The leader is still saturated, and its cores and the waits are within the range of the runs without prefetching. It was left out.
[A later search](cost-of-a-commit.md) put it back, and found other causes.

The cause is still open, and the highest rate was not measured. Three leads were not followed:

- Rates above what was offered mean that a backlog forms in the warm-up. The workers now connect in 3 s instead of 8, which may make it larger. A longer warm-up would tell.
- The memory of etcd and the leader's other children, bulk ones apart, has doubled to 0.27 GB.
- Files' names now come from the index, which has 2% of the samples.

## What is left

[A later entry](cheap-requests.md) traces the memory, and takes up the restart, the submits and the stalls.

- On real processes 100,000 campaigns added 0.25 GB to a follower, where the benchmark has 0.08. The rest was not traced. The guess is freed memory from opening the checkpoint and the log.
- A restart reads all history, large task lists included.
- Ended steps stay in memory, since a redo makes them grow in place. A campaign with a redo, a step, abandoned tasks or a lost output is shelved, but keeps its facts, and a new leader looks at it.
- A correction that changes the size of a file opens each campaign that read it, on the loop.
- Each sealed campaign keeps its name and a label: 0.3 to 0.7 kB.
