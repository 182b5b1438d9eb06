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
