# The inventory behind an index

## The problem

With 20 million files, a `submit` of 100 took 6.6 s, an `inventory add` of 2,000 took 4.8 s (49 s if an open campaign took them in), and `plan` 14 s.
Each started a process that checked the SHA-256 of every inventory blob (70% of the work), and hashed and sorted every name (22%). Every
coordinator held every name and dataset, 3 GB on a follower, and each task list had a name and an offset for each task. The target is ten times that size.

## What was chosen

**The blobs stay the truth, and the index is derived.** Each coordinator makes one file, a *sheet*, for each change of the inventory. Nothing that
is durable changed its form, except that new blobs are compressed (12 bytes a file, from 123). So there is no migration to get wrong: a sheet is written
under a draft's name, renamed and never synced, and one that is missing or fails a checksum is made again, within the call that found it.
A catalog of 0.3.0 with moves, corrections, a retirement, an open campaign and waiting tasks was opened with eight `kill -9`s, one at each further
sheet. Its listings and its manifest then equalled 0.3.0's own, and so did those from its backup.

| part of a sheet | form | why |
| --- | --- | --- |
| names | blocks of 64, LZ4, a CRC-32 each, read with `pread` | The loop reads them for each assignment. A fault in a map would hold the interpreter lock, and a bad sector would kill. 7 µs for a name by itself, and under 1 µs among neighbours |
| other columns | the narrowest integers, in mapped lines of 512 bytes with a weighted sum each | NumPy checks any number of lines in one call. A column that a later release adds needs no code here |
| keys | sorted: a text's CRC-32, then a file's id | CRC-32 is the same in every library, which Polars' hash is not. At 200 million, one name in 20 meets a false candidate, which the comparison of names rejects |

One index serves every question, because a key only names candidates. A name and its last part (for Rucio's listings) have a key for each file.
A dataset, a cartridge and every folder above a file have one for each page of 64 files in which they occur. A move only adds keys.
A pattern is narrowed by the least and greatest name of each 4,096 files, and if that leaves many, by its folder.

Runs of keys are merged like a binary counter, up to 2²⁵ keys. Merged runs are not kept across starts, which spares a second kind of stored state.

**The size of a question is found by asking it.** It runs in a thread with an allowance of 500,000 names, and if it overruns that, again in a process.
`inventory add` runs the old comparison unchanged, on an excerpt: the files that are named, and their neighbours on the cartridges.

**Task lists.** It was guessed that a task's name is usually its file's. It is its number, which now takes no memory. A list with one input a task is
one column, 4 bytes a task from about 28. A repeated submission used to be known by its blob's hash, so it is now compared by content. An open campaign appends a piece, and looks only
at files that are new or changed since its last complete look.

**Plans.** `make_plan` sorted and numbered all files at once, in 64-bit temporaries. It now goes by parts, and by runs of like files. Each review and plan also copied
the column of cartridges, in case a repack wrote to it; now the repack copies. A campaign over whole datasets needs no table of readers, only its ranges.

## Options that were weighed, and not built

| option | why not |
| --- | --- |
| The index in blobs, with a record for each merge | A migration, a larger backup, and a lone coordinator could not mend it |
| Names compressed in memory | Cannot rot, but random names would take 5 GB or more |
| The index in memory | 1.6 GB, and a bulk process would have to be sent it |
| Reading names from the blobs themselves | Rot in a blob would stop dispatch, which it did not before |
| Keys read with `pread` | A call for each name and run: 2,000 for a request, each giving up the interpreter lock |
| A sorted order of names, for prefixes | It does not merge as the keys do |

## What went wrong

- The CRC of no bytes is 0, so a sheet whose end was zeroed passed as one with an empty footer. The test that zeroes each part found it.
- A follower that made a sheet in a thread kept 0.9 GB of freed memory after 10 million files (1.33 GB, against 0.42 with a process).
- Once the index was there, the look-up was the least of a request: of 6.3 ms of CPU, 1.4 went on reading the selection a second time, and 1.5 on three queries over
  100 rows. Without those it took 3.1 ms.
- The check for overlaps read five columns of each neighbour: 0.23 s on a cartridge of a million files, and 0.10 s when it reads the numbers first.
- `masks.any(axis=1)` was a third of a plan with nine or more campaigns.

Three scripts that flip a bit in a task list of 8 no longer find such a blob, since short lists now travel in the log. One with a list of 5,008 took
their place. It also rots a piece of the list, and every 61st byte of the leader's index, and all outputs were right.

The figures above are single runs on a machine with a load of 50 to 150, and are CPU times where they can be. [performance.md](../docs/reference/performance.md) has those of a whole cluster.

## Not shown

[A later run](many-campaigns.md#a-site-of-200-million-files) has shown it. Full runs of keys are now kept across starts.

One attempt to build a site of 200 million files, on a quiet machine of 32 cores, was stopped at its limit of 620 s, and its progress was lost with it.
The guess had been eight minutes. On the busy machine 20 million took 98 s, which would make 16. So it is not known whether anything is wrong at that size.
A follower's columns take 35 bytes a file and the leader's 48, which would be 7 and 10 GB before any plan or bulk job.

## What still grows with the site

- An open campaign that takes files in, and any campaign with a seat, causes a new plan beside the loop. Nothing waits for it but the reads of those files.
- A correction and an open campaign's look each pass over the task lists in memory. `story` of a file looks at every campaign, though only at the likely parts of a long list.
- A pattern with no fixed beginning reads every name. Grouping by `files` patterns holds the chosen names in memory, to sort them.
- `plan` of a campaign that is no request still plays the whole site in a process.
- Each change of the inventory stays a blob and a sheet of its own, and is opened at each start.
