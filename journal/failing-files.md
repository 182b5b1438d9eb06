# A tape file is never convicted

## The problem

A hold lasted until an operator's `retry`, so the gateway had to decide whether a file or its site was at fault. Sites
report both alike. It staged control files, drew samples from the inventory, and kept thresholds of 2, 10 and 240. Each
round of testing found another site at which the verdict was wrong, one way or the other: six known issues were left, and
many entries in [bugs](bugs/README.md) are patches to that one rule. Nothing that can be observed decides it.

So the verdict was made cheap instead. A hold now ends by itself, and the gateway only reports.

## How a held file is tried again

| option | outcome |
| --- | --- |
| Reopen its tasks when a try is due | Not built as the main way. Each try costs two records and two plans, and `status`, `wait` and hooks see the hold flap |
| Order the read while the tasks stay held, past the budgets and not past the guard | Chosen. Budgets had to be passed: a campaign whose held tasks pin their other inputs is over budget, and would never get the read that frees it |
| That alone | **Wrong.** 2 of 390 seeded trials with healing files gridlocked. The guard kept the room for another campaign's task, which the held campaign's budget kept out. An owner's `retry` had always broken that circle |
| That, and the first way for a try that gets no room | Kept. Both seeds finish. The entry stays, so the intervals still grow |

Tries are by cartridge, since the mount is the cost. The first version let each file alternate between its two copies.
With room for one file in a try, ten files then took ten tries to reach any second copy. Now the entry alternates.

## What a new leader knows

The catalog had only the tasks' state. Reopening them all at each failover is the least code, but costs three mounts for
each bad cartridge and resets the intervals. Taking all their inputs as suspects would read a thousand sound files for one bad one. So
there is a record, `FilesFailing`, and one rule: a task is `UNREADABLE` only while one of its inputs is listed or retired. That rule
is also the migration. A catalog of 0.3.0 lists no file, so its convicted tasks are opened at the first start.

## Mounts in an outage

- The library ended a visit at each bad read, so 100 bad files on a cartridge cost 300 mounts. It now reads on, and the leader leaves a failed file to the next visit. 390 bad files among 400, on four cartridges, take at most 40 mounts until all are held, and then one a day for each cartridge.
- After ten failures in a row, one visit begins in the time of two mounts. In the sweep's order, that would put a healthy cartridge behind 180 bad ones 360 mounts' time away. Spread by the golden ratio, one is found within 50.
- Only a file's first three failures count towards that. Otherwise the daily tries of dead files would slow everyone.
- Doubling intervals would make recovery last as long as the outage did. So the first file that comes makes due whatever failed since the last one.
- The gateway has its own brake, 25 files a poll, since it may have hours of reads on order. The earlier brake of one file at a time would have kept a healthy file behind 1,000 bad ones for over five days (reckoned, not run).

## When `wait` gives up

An outage cannot be told from dead files here either, so `wait` can only be patient. The patience is six failed tries, not a
time: none is made while the site is unreachable, and the pauses follow the library's own speed. The price is that a
misspelt file ends a `wait` after four hours and no longer at once. The alarm and the count of `unreadable` do come at once.

## Tests

`tests/core/recall/test_failing.py` has the contract. The trials have the faults `bad_files` and `tape_outage`, and their
owner no longer retries a task that is held for tape. The tests of the old verdicts went with them: `test_blame`, `test_samples`,
`test_held_witness`, `test_never_blamed`, `test_wrong_bytes` and most of `test_refused_node`. What they guarded against
is now `test_a_download_that_fails_in_any_way_counts_against_its_file` and the scenes of `tests/tape/test_service.py`.

One thing is lost. A site that refuses only one storage node used to be told apart by the gateway's own download. Its files now
fail, with that node's name in the error, and come when a try picks another node.

## On real processes

A cluster of 0.3.0 with ten convicted tasks was upgraded, and ended within a second of `wait`, with no `retry`. With a cartridge taken away, `wait` gave 3
after 151 s at a time scale of 100. The hold and its next try outlasted a restore from a backup, and the tasks committed once the cartridge was back.
The checker's part `reads` no longer retries, and keeps every promise. A tester's script that waits 240 s for 120 dead cartridges to be held
(`missing-files-depose-every-leader`) now runs out in its set-up, since their mounts are slowed. At a time scale of 1,000 it holds.
