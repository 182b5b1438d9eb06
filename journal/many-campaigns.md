# A request among ten thousand campaigns, and after a hundred thousand

This is the coordinator's side: the submit, checkpoints, `status` and what ended campaigns cost. The scheduler's side has its own entries.

## The problem

Release 0.3.0 refused the 101st unfinished campaign, and stopped for good at some 20,000 in all. A tester's profiles showed why, with the first limit lifted:

- `status`, each sample and each hook's review worked out every campaign there had ever been: 3.6 s for 1,000 unfinished ones. `wait` fetched it all, once a second.
- Each campaign's end had every node list all its outputs: 28 to 38% of the leader's time.
- Each submit looked at every upload of the last hour, twice (13 to 18%), and counted all blobs. Its task list was a blob, with an fsync on a majority.
- A checkpoint encoded all campaigns on the loop, made a blob of each one's columns, and named every blob in one record of etcd, which has room for 60,000.

## What was done

**The catalog says what has changed.** `Catalog.apply` notes the campaigns that a record may touch, in a dict that is kept in order of change. A reader keeps a count and
asks for what is later. Checkpoints and the census both work from it. The trials check it: each time a catalog is rebuilt, every campaign that is not noted must have the same facts.

**Checkpoints have volumes and a roll.** A volume has 256 consecutive campaigns, with the columns of the small ones inside. Only changed volumes are written. A campaign's facts are encoded in a thread,
or just before a record changes them, as its rows already were. The record in etcd names one blob, the roll, which names the others. The mark for a roll is in the name (`@SHA`), so the log's frames and
etcd's keys did not change, and only the blob store, backups and the salvage know of it. There is no migration to be killed in: an old checkpoint is read as it is, and the next one that falls due is in the new form.
A leader's first checkpoint still encodes every campaign, in the thread, because its predecessor's volumes may have been replaced since it last read them.

**A small submit touches no disk but the log's.** A selection of up to 256 KiB goes inside the request, and a task list of up to 16 KiB inside the record `Declared`. The list keeps its checksum as its name, so a repeat is known as before.
Half of the trials' lists go that way. In the client, the CSV parser was 4.4 of the 6.3 CPU-ms that reading a campaign of 100 files took, so a short list that needs no cleaning is split in plain Python.

**`status` has a page, a census and a survey.** A row costs some 30 to 100 µs, and a glance at a campaign's facts a few. The census glances at what has changed, and so can count, filter and order all campaigns.
Only the page's rows are worked out. Alarms were the hard part, since `campaign_stalled` needs each campaign's `why`. Up to 200 unfinished campaigns, every answer examines them all, so a site of the old size sees exactly what it did.
Past that, 200 are examined each second, and their alarms are remembered. With 10,000, an alarm can be 50 s late, which is little beside the minutes that make a stall.

- *Caching every row* was not built. A waiting campaign's `why` changes with the drives and the slots, and not with any record of its own, so nothing says when a row is stale. And 10,000 rows are 9 MB of JSON.
- *Old programs* read `Client.status().campaigns`, and a silent first page would have given them wrong answers. So the blocking client fetches the other pages when the list is first used, and the other client and `--json` at once. Only plain HTTP gets a page.

**A campaign's end lists its own outputs.** Storage nodes have an index by campaign. Small campaigns are asked about together, and a large one alone. Listing from the campaign's first attempt on would have needed no index,
but a request that waits a day beside a production would then list that day's million outputs.

**The ledger knows its campaigns.** Each segment lists those that have a row in it, so a manifest reads, and checksums, only its own segments.

**Resident processes prepare small submits under load.** With all of the above, eight clients got 40 submits a second, while the leader held the interpreter lock only half of the time. A submit made six calls in threads,
and Polars and Arrow give the lock up in each of their dozens of steps. The six became one call. Once submits overlap, up to four processes take those calls, each with one Polars thread, and each is sent the inventory's index only when that changes.
That gave 78 a second, on a machine that was about as busy. A site that never has a rush starts none.

**A finished campaign has no queue.** A new leader made a `TaskQueue` for every campaign. Now a finished one's is made when it is asked for, and lives only while something holds it.
With 20,000 ended campaigns, the leader's memory fell from 455 to 261 MB, and its start from 0.49 to 0.11 s.

**Passes over outputs go by totals and by stretches.** Alarms summed each needy campaign's counts, which during the repair of a whole node is all of them: 0.14 s for each `status` at 20,000, and now 0.02. Small campaigns' columns are joined
before they are compared, which took listing a node's outputs from 0.31 to 0.12 s. `status` lets the scan finish in turns, and no longer forces it in one.

## Wrong answers that the bounds brought

A model tester showed these on real processes. In each, something that had been left out of a bounded answer was taken to be unchanged or gone.

| wrong answer | cure |
| --- | --- |
| `wait` on 211 campaigns exited with 0 while one was being redone, since settled rows were never asked for again | Its last poll asks about all |
| Each of 57 listings of 1,100 running campaigns by progress lacked some, up to 27 | Past one page the client gets all matching names of one moment, and then their rows. Overlapping pages, which only guarded against few changes, are gone |
| Past 100 alarms of a kind, a hook heard that one which had fallen off the list had cleared | The hooks' status keeps what a hook was told of, and all about a campaign that one names. An unbounded list would send a chat 10,000 notices |
| Behind 3,000 unfinished campaigns, a new leader called `redo_unfinished` cleared after 10 s, before it had examined that campaign | It waits 3 minutes, as for other alarms that it has to find |

## What was missed

[The figures](../docs/reference/performance.md#many-campaigns) were short of two aims. [The last part](#a-site-of-200-million-files) has what was done about them since.

**200 submits a second, with a p99 of 0.1 s.** Eight clients get 90, with 0.15 s, and eight threads of one process that each make a new client get 24 to 39. A submit alone takes 50 ms, so eight that wait for their answers cannot pass 160.
It waits in turn for several appends: one proves that the caller is still there, and others carry `Declared`, the change of phase and `Settled`. Between those come two jobs in threads and a barrier to the nodes. The leader's 5.8 ms for each would also fill
a core at 170. The threads of one process are held back by their own interpreter lock: a new client costs 2.4 CPU-ms, and four connections to find the leader.

Past 40% of a core the leader also spaces its steps, by up to 40 ms. Capping that at 4 ms just after a request gave 91 a second against 69, but in one run each, with the machine's load at 55 and 70.
What it costs the commit rate was not measured, so it was left out.
The next things to try are to run the first append beside the preparation, and to declare, index and admit a small campaign in one step, with no job.

**Sealing.** Ended campaigns cost almost no time while a leader runs, but they stay in memory (13 kB each with 100 tasks), and a restart opens them all. No one part is large: the columns are 3.1 kB, the facts 2, the list and its Arrow objects 3, and
memory views 1.8. So loading only the task list on demand would gain a quarter, and was not worth its risk. This is the design that was not built:

1. A campaign may be sealed once it has ended with its whole family and all its steps, is owed nothing at a destination, has no need among its outputs, and has been written to a volume. Sealing is no record: each coordinator does it in its own memory.
2. Its `Campaign` object stays, with only its id, name, links, state and counts, so that nobody ever holds two objects for one campaign. Its class is swapped for one whose `__getattr__` opens it, so live campaigns pay nothing.
   A pass that nobody has taught about sealing is then slow, and never wrong.
3. The core has no disk, and a blob may be damaged. So whatever can wait opens a campaign by a job first: requests, repair, and a follower before it applies a record. What cannot wait, such as a late result or a listing, needs only what is in 4.
4. Each volume keeps, in memory, one table of its sealed campaigns' kept outputs: campaign, task, attempt and two holders, 20 bytes a row, or mapped from a derived file. A node's listing is judged against it. An output of a sealed campaign
   that is not in it opens the campaign, and is never collected unopened. When a node's worth changes, the table names the campaigns to open, and they are repaired a volume at a time and sealed again.
5. A restart reads only the volumes' summaries. `FilesCorrected` and `RestoredFromBackup` change every campaign's facts today, so their effects must become site facts that are applied at the opening.
6. The trials seal at once after each end, so that every redo, step, delivery and repair meets a sealed campaign.

## A crowd that waits for slots

Requests that wait for tape sleep, and cost a step nothing. Those whose files are staged did not. On a real cluster, submits of such requests fell to
some 20 a second, and the leader once gave up its lead as slow. Five searches passed over all of them in every step, and each round came as often as the shortest tasks asked.

| option | verdict |
| --- | --- |
| Let them sleep too | Some twenty readers count on seeing them: what they pin, whether they are stuck, whom they hold up. Not built |
| Keep the few `troubled` ones apart, for four of the searches. Ask a crowd about its rounds once a round, and space those by 0.5 ms a campaign | Chosen. `validate` checks that none is missed |

In the core alone, with 3,000 such requests on 100 slots and a busy machine, a submission fell from 11.8 to 1.1 ms of CPU, and a minute's running from 10.1 to 3.8 s.
The price is that among 10,000, stragglers and probes are looked at every 5 s. Up to 128, rounds come as before.

## A site of 200 million files

### What was open

The index and the volumes had been measured at 20 million files only. Three aims were open: the figures at 200 million, 200 submits a second, and ended campaigns that cost nothing.
All times here are from a shared VM whose load went from 20 to 110, on which a fresh page of memory is unusually dear. So CPU times and counts say more than seconds.

### The first run

A run at 20 million gave 56 bytes of disk a file, and 65 of memory on a follower. That predicted 11.2 GB of disk for each coordinator, and the run at 200 million took 11.9.
The guess that it would meet some hard wall was wrong: the earlier attempt had only been stopped too soon, since adding the files takes 17 minutes.
[performance.md](../docs/reference/performance.md#a-large-inventory) has its figures. It ran before any of the changes below.

### A deposed leader kept its catalog

The leader changed once during that run. The old one then had 14.2 GB, and the other follower 9.9. There were two causes, and the test has both.

- The search for cycles ran once, at the term's end, while an `inventory add` still held the catalog. It is now repeated, at growing intervals, until the catalog has gone.
- A connection keeps the context variables of the request that opened it. One of those is the request's signature, whose check of rights held the catalog. A signature is now voided when its request ends.

The cure is shown by the test. It was not measured again at that size.

### Restart

It took 55 s of the 60 allowed.

| change | what it gains by itself |
| --- | --- |
| A full run of merged keys is kept on disk, under a name made from its parts | Merging took 2.8 CPU-s for 20 million files at each start, and a submit waited for it |
| No merging while a coordinator catches up | Not measured. Each second's look merged runs that the next replaced |
| Ten million new files make a checkpoint due | Not measured. The log's blobs load in turn, and a checkpoint's four at a time |
| Cartridges and datasets come from the index, already numbered | A blob of 5 million files loads in 0.31 to 0.36 CPU-s, from 0.53 to 0.71 |
| Four threads fill the columns | One thread had spent 34 s on that, nearly all in page faults. The gain by itself was not measured |
| Claims are counted by parts | Not measured. It spares two copies of 0.8 GB |

**The whole was not shown to be quicker.** With the first three changes, a restart that had yet to make the kept runs took 64 s at a load of 25. With the threads too it took 59 s at a load of 50. With all of them, at 77,
there was a leader only after about 60 s, when a follower had used 15 s of user time and 36 of system time. That run has no time to a commit, since its probe waited for slots behind a thousand other requests.

### Submits

- A request whose inputs all fit the buffer at once is accepted without a job. The job could also wait behind a plan of the whole site.
- The append that proves that the caller is still there runs beside the preparation.
- A request's records start an append at once, and the leader steps twice before it. So `Declared`, the change of phase and `Settled` share one entry, and the pace of the steps does not delay them.
  Settling within one step of the core worked too, but it moved every simulated answer by a step, and a forecast's test relied on that.
- A new client first asks the leader that its process last found: one TLS handshake, not three. It also parses an unchanged `cluster.toml` only once, which had been a quarter of its profile.

The first three were measured only together. At 20 million files and a load of 26, eight processes got 159 a second, with a p99 of 0.085 s and 4.5 ms of the leader's CPU for each, and 110 while the residents were starting.
The best before was 90. One alone took 25 ms, from 50. Eight threads with a new client each got 63 a second before the parsing was cached, and their own process was the limit. At 200 million and a load of 70, both kinds got about 40. **So 200 has not been shown.**

With several inputs a task, a request cost the leader 44 to 60 ms, against 18 to 21 with one at the same load. Each booking had all requests' accounts counted again, which was 53% of the profile.
Past 100 campaigns, such counts are now spaced by 0.03 s for each hundred. A test counts them, and the rate was not measured again.

### Ended campaigns

[Sealing](#what-was-missed) needs a second path for listings, repair and late results, in the code that decides which outputs are removed. A smaller design was built, which has no second path.

A campaign of up to 4,096 tasks that cannot grow has its columns in one buffer from its birth. Once it has finished for good it becomes *dormant*: its class is swapped for one that derives the views of that buffer, and parses its task list, when asked.
Nothing moves, so a column that somebody holds stays right, and a record changes it in place. A checkpoint stores the buffer as it is, and a restart parses nothing.
Every trial meets dormant campaigns in its redos, deliveries, repairs and restores, since they become so with their last commit.

| `bench.ended 10000` | before | after |
| --- | --- | --- |
| catalog, MB | 123 | 58 |
| opening a checkpoint, CPU-s | 0.92 | 0.24 |
| a whole checkpoint | 0.40 | 0.20 |
| a new leader, and its first `status` | 0.21 | 0.28 |
| finding what a lost node had | 0.57 | 0.83 |

Compressing the buffer, or keeping it on disk, would save at most 1.7 of the 5.8 kB, and needs the opening and closing that this design avoids.

### What is left

[Sealing](sealing.md) has since dealt with these.

- **History still takes memory**: 6.5 kB for a request of 100 tasks, and 20 bytes a task for a larger campaign, which is 4 GB for a pass over 200 million files. Only sealing removes that.
- A new leader looks at each ended campaign once, which adds 2.4 s for 100,000.
- `Stalls.observe` passes over all campaigns that have something staged, for each question about any one.
- The forecast's replay took half of a new leader's samples, with a million files on each cartridge.
