# Bulk requests whose callers have left

## The problem

A client asked a one-core leader for one manifest after another, and gave up on each after 2 s. None was
answered in time for nine minutes. There were two faults. Nothing stopped a request whose caller had
gone, so the queue for child processes only grew. And a manifest's cost was judged by the whole site: past
about 26,000 commits since the last checkpoint, or 500,000 files, the smallest needed a process.

## Dropping work

| option | |
| --- | --- |
| Have aiohttp cancel every handler whose caller leaves | Not built. It would reach links, the passing of blobs, and changes half-way |
| Bound the queue, and refuse the rest | Not built. The queue would still be full of dead requests |
| Name the work that may be stopped | Chosen: all of a bulk read, and the part of a change that only writes scratch files |

A process is killed. A thread cannot be, so it is waited for, and only three run at once.

## A small manifest

The ledger notes which campaigns each unsealed batch mentions, at 26 ns a commit, and reads only
the batches that matter. Skipping another campaign's row there takes 1 µs, and converting one 8 µs. Sealed
segments are sorted by campaign: the worst case for 60 million rows, in which every file has to be
looked into, took 0.5 s. Stories, failures, `redo` and delivery read the same way.

Inputs' names are taken from the mapped inventory. Converting 20 million first took 0.11 s, and 300 now
take 0.6 ms. A page of 500,000 scattered inputs got slower, from 0.06 to 0.21 s.

With every process on one core, and campaigns of 280 and 40,000 committed tasks:

| the small one's manifest | before | after |
| --- | --- | --- |
| alone, three times | 1.07, 1.08, 1.06 s | 0.03, 0.02, 0.02 s |
| after 20 requests for the large one, each given up after 0.3 s | 29 s | 0.03 s |

## A mistake

The first version changed the arguments of work that runs in a child process. An upgrade installs the
package under a running leader, whose children then run the new code: every large manifest failed until
the restart. The arguments are as they were, and gain only fields with defaults.
