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
