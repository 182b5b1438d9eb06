# Checking the promises of 0.4.0, with its features mixed

The release's features had been checked mostly a few at a time. A model that wrote none of the code listed the promises of the brief and the manual,
and judged them with a checker of its own. That shares no code with `checker/`, and is not in the repository.

## The method

Three coordinators, six storage nodes in three racks, two simulated libraries and two workers ran as separate processes on one busy machine, over TLS.
The archive had 600 files, about 24 MB, and the cap was 3, 5 or 8 MB. `storage_grace_s` was 25, and `--yield-after` 4 s.

Four groups submitted small requests beside productions of up to three steps, often several in one `submit`. Each campaign drew its kind (script, function or external),
`in_place`, `with_raw`, `shared`, `intermediate`, a destination and `drop`. They were paused, suspended, cancelled, deferred, abandoned, redone and collected at random.

One fault came at a time, and the next once it was repaired: kills, pauses, cuts, stops and wipes of a node; a leader's old disk; a rack cut off or wiped; no majority; everything killed.
Last, a backup was taken under load, every coordinator was wiped, and the backup was restored.

The record has every command and its answer, statuses, manifests, each run's own account of what it read, the buffer folders every 20 ms, the destination, and the outputs' bytes on the disks.

## The runs

| seed | code | faults | campaigns | outputs | staged copies | peak; cap, MB | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | `387d46cd` | 4 | 159 | 4,795 | 2,989 | 2.90; 3 | a loop of leases ended in an outage |
| 4 | `e5ba5954` | 19 | 462 | 12,725 | 7,313 | 2.94; 3 | the same error |
| 5 | `e5437ade` | 26 | 809 | 23,457 | 13,278 | 7.98; 8 | the same, twice |
| 6 | `65ea9570` | 8 | 238 | 7,638 | 5,256 | 7.85; 8 | all held up to the backup. We stopped it after the restore, for newer code |
| 7101 | `717ca993` | 25 | 631 | 18,907 | 12,258 | 4.98; 5 | all held |
| 7102 | `ded56a12` | 20 | 420 | 11,409 | 7,040 | 2.94; 3 | all held, with two alarms that are [explained below](#false-alarms) |
| 7103 | `6b3d43e2` | 15 | 402 | 10,822 | 6,612 | 4.97; 5 | **two files were deleted early**, after a redo; all else held |

Seeds 1 and 3 were stopped at once, to mend the load. The last four runs had their disks in memory. Those of 7101 and 7102 first filled the log, so that they passed the 20,000 entries at which a checkpoint is due.

## The promises

| | promise | verdict |
| --- | --- | --- |
| 1 | A staged file stays until its readers have committed, or a recorded decision withdraws their claims | **broken once**, [after a redo](#what-it-found). Otherwise held; 146 claimed copies went with wiped disks |
| 2 | Each task has one committed output, and only a redo changes it | held |
| 3 | The buffer never exceeds its cap | held |
| 4 | An unclaimed file is gone within 5 minutes | held: within 19 s of the end of the last campaign that could read it, and the buffer ended empty |
| 5 | Tape is never modified | held |
| 6 | The winner is a run that succeeded, on the right bytes. No task can spoil an input in place | held |
| 7 | Nothing acknowledged is lost, and no answer comes from an old disk | held |
| 8 | Each output is on the disks of two racks, and outlives the loss of one | held |
| 9 | Commits resume within 5 s of the leader's loss | held: 3.7 s at worst |
| 10 | With no majority, nothing is acknowledged or deleted | held |
| 11 | One `submit` accepts all its campaigns or none | held, as judged while one page of `status` had them all |
| 12 | A group keeps to its limits on campaigns, priority and outputs | held |
| 13 | A step reads each standing output of its parent once, with the right raw and shared files | held |
| 14 | After a redo, nothing stands that it superseded, or that was made from such an output | held |
| 15 | A lease's `commit` is true exactly if it won | held |
| 16 | `wait` and a loop of leases outlast any outage | **broken** until `65ea9570`, and held since |
| 17 | A destination's path is written once, its manifests list what stands, and only `collect` removes files | held, for a folder |
| 18 | The books and the counters add up, and every campaign ends | held |
| 19 | A restore keeps all that the backup had, and ended campaigns read as before | held |
| 20 | Campaigns of one `submit` share every read; a failover repeats no attempt and no read | not checked |
| 21 | A stalled campaign delays only its sharers, a yield comes only when due, requests are quick, and groups get their shares | not checked |
| 22 | A power cut loses nothing; slow nodes are worked round | not checked. No unsynced write was dropped |
| 23 | The drives stream near their full rate | not checked |

## What it found

The third `Client` in quick succession took over the second's loop. It forgot that the cluster had answered, but kept its leader, so nothing made it note an answer again.
A restart of the coordinators then made `wait` and `leases` raise "no coordinator is running". A directed script showed that twice in two tries, and not without the earlier clients.

With seed 7103, just after a failover, a redo of 20 tasks was answered as accepted. The 20 tasks of its `with_raw` step that were to run again, with three inputs each, showed as deferred until 1.1 s after that answer.
They probably waited for a plan. Meanwhile one task of the redo ran, and two of its files were deleted, and read again for the step a second later. No output was lost or wrong,
but promise 1 lists no such exception. It was seen once, was not repeated, and is not fixed.

## Doctored records

Each of 19 checks has a change to the record that it must catch, such as a delete moved earlier, a changed winner, or a copy taken off a disk. With seed 2 all 19 were caught, and with 7101 all but one.
That change removed a campaign from a status whose page did not have it anyway. Made in an earlier status, it was caught.

## False alarms

The first four were mended in the checker after it had raised them, and the records were judged again.

| seed | alarm | cause |
| --- | --- | --- |
| 2 | 7 early deletes, and 94 wrong inputs | A step's manifest lists its shared file, which only `NAME.shared` claims in the buffer |
| 4 | 14 early deletes | A `with_raw` step started while its parent stood aside, and its tasks were deferred on the record. They reopened 40 ms before the deletes were seen |
| 4 | 12 failed calls | A new client fails at once when no coordinator is running, by design |
| 7101 | 2 early deletes | The restore had forgotten a commit of `NAME.shared`, whose `cp` logs no run. One delete was after that commit. The other fell between the statuses round it, so the record cannot order the two |
| 7102 | 2 staged copies with wrong bytes | The watcher read the first 4,096 and 8,192 bytes of small copies that were being written, since those are named `new` from the start. Every task read the whole files. The checker still reports these, and the watcher now waits for the full size |

## Tests and promises that changed since `c20d9215`

| change | verdict |
| --- | --- |
| A row of the memory guard's choice moved from 99% of the limit to 98% | Less strict. The row was put back, and the guard changed |
| The test of a quick task under a slow look went, with two rows on growth | **Less strict.** Its successor, for a tmpfs, is expected to fail, so a case that passed is now a known issue |
| Promise 1 gained two exceptions: a redo of shared files, and a `with_raw` step that waits for them. It lost two others | **Less strict** in those two cases, which cure a gridlock |
| Promise 1 said that only campaigns with several inputs a task can be queued | That was untrue, and now names a group's limit too |
| In `test_raw.py`, "nothing is deferred" became "only the queued redo is", and the step is paused | As strict. The former scene keeps the new assertion too |
| `resurrect` brings back only copies that the node logged as removed | As strict. Its tests still require that some return |
| The test of a parent beside a third reader of the shared file has shares of 12, not 40 | Narrower, with the rule: in a roomy buffer the parent now waits |
| A sample's CPU time is held to the task's own clocks; the search for a planted bug begins at seed 37; the rest | As strict |

## Leads that were not tried

Power cuts while a large file arrives in ranges; corrections of the inventory round a restore; a storage node's old disk beside these features; a redo that is let in by parts, with a fault aimed at it.

The reread after a redo has no test yet. A redo beside a step that groups by dataset, with plans that take 500 s and no failover, read each file once in virtual time. No fix was tried.
