# Are the tests that changed with the fixes as strict as before?

A model that wrote none of the changes read every change since e457525 to a test, checker or benchmark of that
release. No seed, time limit or number of tasks had been eased. Six files had lost something, and are strict again.
They pass, so the looser forms had hidden no bug.

## Made strict again

| test | what it had lost | now |
|---|---|---|
| `trials/test_production.py` | All 30 seeds ran with `discard_unread`, and only six with the default | All 30 run both ways |
| `storage/test_outputs.py` | Reports of lost outputs were compared by attempt alone | By the whole key. They may repeat, as the node now does on purpose |
| `core/outputs/test_delivery.py` | To pass over the marks' folder, it passed over every folder | Only that one |
| `core/outputs/test_keeper.py` | The test of a draining node's spares no longer looked at its disk | It checks that they are there while their holders are away |
| `core/plan/test_splits.py` | The test of a large new file stopped before the work had ended | It runs to the end, with an empty buffer |
| `worker/test_endings.py` | The half with ptrace also ran with `--no-require-ptrace` | That half has the default |

## As strict, or stricter

| test | change | verdict |
|---|---|---|
| `consensus/test_history.py` | A longer log beats a later epoch | The old assertion was the bug. Its scene, two refused entries, cannot arise: `BaseTerm.append` has one in flight, and ends the term if it fails |
| `consensus/test_local.py`, `coordinator/test_replica_old_disk.py` | Witnesses run. The old folder must refuse, where it used to serve | Stricter. The torn append's test clears the marks, which such an append never gets |
| `coordinator/test_leader.py`, `test_finding.py`, `site/test_credentials.py` | The site has no witnesses | None ever ran in these tests. That a single coordinator now needs them to start is a cost of the fix |
| `core/outputs/test_keeper.py`, `core/peers/test_presence_absent.py` | A drain is over when the catalog counts no output on the node, not when its disk is empty | A drain now removes nothing, on purpose, and that is asserted. The long `repair_order_s` is the old behaviour, in which no order lapsed |
| `storage/test_outputs.py` | A bad copy is reported missing, not unlisted. A second damaged database is set aside | Both follow from keeping data. The latter's test is in `test_bad_copies.py` |
| `storage/test_buffer_deletes.py` | It waits for `Removed` before the last barrier | It still forbids an acknowledgement while the file stays, and now checks that its bytes count |
| `support/s3_bucket.py`, `conftest.py`, `core/campaigns/test_corrections.py`, `cli/test_notify.py`, `formats/test_halfway.py`, `inputs/test_inventory.py` | Real conditions on writes; hidden errors fail a test; a check that was vacuous is real; more is asserted | Stricter |
| `trials/production.py`, `trials/meanings.py` | A dissolved task excuses no unread file; a new rule for outputs read in part; tasks never let in are counted | Stricter, or as exact |
| `cli/test_campaigns_steps.py`, `checker/production.py` | They set `discard_unread` | It names the behaviour that they had. So the checker on real processes does not try the new default |
| `core/peers/test_roster.py`, `core/plan/test_splits.py` | The split moves for a file that a campaign wants, not for any file | The same splits are expected |
| `worker/test_node.py`, `test_command.py`, `test_pilot.py`, `test_reuse.py` | An attempt's bug spares the worker. A worker that cannot hide secrets refuses to start | The old assertions were the bugs. The case without namespaces is now skipped on a machine with no Landlock |
| `cli/test_cluster_restarts.py`, `test_whole_results.py`, `inputs/test_document_everyday.py` | Commands name `pipefail` | The first two still run without it, and the third only parses |
| `test_ownership.py` | Two more fields of the context have a named owner | Any other writer still fails it |
| `support/storage.py`, `test_crashes.py`, `test_export.py`, `core/people/test_notices.py`, `trials/test_planted_bugs.py`, `bench/` | New messages, names and the marks' folder | The same checks and loads |

## Later changes

Another model, which wrote none of them, read the later changes to existing tests, and the cases that 0d07e40 replaced. None eases a test.

| test | change | verdict |
|---|---|---|
| `tape/test_library.py` | It sums the files at any depth, where it summed the top folder's entries | As strict. The bound is still 2,000 bytes, and the new register's files count (512 of 1,320 bytes). Only that folder's own block of 4,096 is left out |
| `cli/test_plan.py` | `urgent` is also held to 5%, as a strict expected failure | As strict as e457525: 10% for `urgent`, 5% for the rest. The 5% that c9876db eased before that release is recorded, not met: the plan is 8.3% early |
| `core/plan/test_allotments.py` | A bound goes from 1.3 back to its first value, 1.25 | Stricter, and it passes |
| `inputs/test_inventory_repacks.py` | `cksum`, `CHKSUM` and `file_checksum` are no longer read as Adler-32 by their heading alone | As strict. The old cases asserted [the bug](bugs/cksum-column-taken-for-adler.md). Each must now be refused with its line and remedy, and give the same exact value once its kind is stated, so ignoring the column still fails |

## Changes since 47cb617

A third model, which wrote none of them, read every change to an existing test. Three had lost something, which is back. One case is weaker, and stays so.

| test | change | verdict |
|---|---|---|
| `worker/test_wrong_bytes.py`, `test_sound_scripts.py` | Pipelines that `submit` refused now fail as they run | Most of the sixteen spellings had no such test. `test_once_refused.py` has twelve, and they pass. `echo $(zcat cut) \| sort` commits, as it does with `pipefail`: no stage fails |
| `test_remainders.py`, a redo that cannot read its file | It asked that the old output stand. `cli/test_steering_redo_unreplaced.py` asks that it can be fetched | A lesser demand, which promise 2 allows. But it retired the file. `cli/test_steering_redo_unreadable.py` has the unreadable one again, and passes |
| `cli/test_steering_redo_leftovers.py` | It counted commits where it had read `why`, and a wait went from 60 s to 120 s | The count is a gain. The reason and the 60 s are back beside it, and passed five times of five |
| `worker/test_pipelines.py` | `grep -q END f \|\| exit 1` in an earlier stage became an expected failure | **Weaker.** It was given up so that sound idioms pass, and is a known issue |
| `consensus/test_backup.py`, `storage/test_last_share.py`, `worker/test_lost_writes.py` | More is asserted | Stricter |
| `test_remainders.py`, the rest, and `core/test_scheduler_known_issues.py` | Expected failures moved, and became plain tests | As strict or stricter: all 70 commits, any lost node, no second read. A late delete is obeyed only on its own connection, as on real nodes |
| `core/outputs/test_room.py` | The bound on running attempts moved to `cli/test_settings_dead_destination.py` | As strict, on real bytes, and another campaign must finish too |
| `core/outputs/test_replacing_in_steps.py`, `test_step_books.py`, `test_steps.py`, `test_suppliers.py`, `test_redo_review.py` | Refusals and holds became redos that work | The old assertions were the bugs. The new compare the files' contents, and the cascade is still checked for a copy that is there |
| `consensus/test_lone_marks.py`, `test_known_limits.py` | 200 writes with one witness up, not none | Stricter: a roll-back must then be noticed. With none, nothing is acknowledged, which is a cost of the fix |
| `storage/export/test_s3.py` | It kills the output's two holders, not all three nodes | As strict: the sender is one of them |
| `storage/export/test_export.py`, `test_export_races.py` | Google gets no upload in parts | As strict: none may be begun, and the objects are still compared whole |
| `core/plan/test_guard.py`, `test_sick_sites.py`, `cli/test_plan.py` | One read fewer; six seeds; `urgent` within 5% | Stricter. Another seed of `urgent` is an expected failure |
| `worker/test_unwatched.py` | The crash under an ignored CHLD must fail the attempt | Stricter. The new expected failure for `SA_NOCLDWAIT` is not strict, so it will not tell when it is fixed |
| `trials/recalls.py` | A move between nodes is no read from tape | As strict for reads. No rule catches a needless move |
| `trials/test_production.py`, `test_ownership.py`, `storage/test_space.py`, `cli/test_cluster_restarts.py` | New arguments and fields | The same checks |

## The stricter checkers, and the last changes

The model above wrote these changes itself, or came before them. A fourth read them. Two had lost something, which is back.

| test | change | verdict |
|---|---|---|
| `trials/fences.py` | A node's write-off excuses only deletes that were ordered before it | Stricter while the node is away. But the excuse outlasted its return, as the old one did not. **It lapses again** |
| `cli/test_steering_redo_leftovers.py` | An earlier change had dropped the check of `why`'s limit, and raised its wait from 30 s to 90 s | **Both are back.** The wait begins after 44 commits, a later addition that has 120 s of its own |
| `trials/checks.py`, `owners.py`, `nemesis.py`, `changing.py` | Fewer excuses for collections, holds, slow releases, repairs and refusals | Stricter. No random draw has changed, so each seed plays as before |
| `trials/production.py` | After a seed failed, the owner came to give the redo that `why` names for a cancelled one | As strict. The hold is new and in the manual, and the trial must still end. It acts on that one message alone |
| `checker/lineage.py`, `restored.py`, `parts.py`, `scenes.py` | A restore is judged with productions under way, and so are the notices after it | Stricter. `everything` has not been run in this form |
| `checker/production.py` | One production in three has `discard_unread`, where all had | Stricter in the lab. In the suite's run the first intermediate with no destination still has it, so its deletion is still checked |
| `checker/test_checker.py`, `rehearsal/test_run.py` | Bounds for checks that could break freely; the referee judges returned copies | Stricter |
| `cli/test_steering_redo_unreplaced.py`, `test_ownership.py` | A delete before the fetch; one more field with a named owner | As strict. `test_unreadable_redo.py` fetches with no delete |
| `worker/test_lost_writes.py`, `test_pipelines.py` | The expected failure became a test that passes; a stand-in follows renamed functions | Stricter, but for the one weaker case above |
| `open_bugs/` | Nine scripts went | Six bugs are fixed, with tests. The rewritten file, the hot file with no room and the node lost with its leader each keep a quick expected failure |
| `support/workloads.py`, `support/s3_bucket.py`, `cli/test_inventory_corrections.py`, `test_removal_orders.py`, `storage/export/test_folder.py`, `tape/test_blame.py`, `net/test_large.py`, `consensus/test_membership_sick.py` | New tests, and options with the old defaults | Nothing that was there has changed |

## After the lab, and fresh seeds

| test | what was wrong with it | change |
|---|---|---|
| `trials/meanings.py` | It took the outputs of a withdrawn revision for committed, if the redo had been refused | They must count as superseded, and the campaign must not be `done` |
| `checker/machines.py` | `overload` chose its victims by group id alone, so it also confined a lab that ran beside it | Only processes in the lab's own network |
| `checker/production.py` | It submitted a campaign with `drop`, and then its step. Once, six outputs went in between. `submit` said so, and the step was rightly held | Unless the campaign is intermediate, it gets `drop` once its step is in |

A model that had not written them found the first two as strict: old and new gave one verdict on 352 rows of `status`, and all 157 threads of a cluster were confined.
The first accepts withdrawn outputs without checking that a redo was refused. Another model read the third, and found no verdict changed: the workload loses a parent
that drops from its start, and gains an `amend --drop`.

## Three tests that failed now and then

A model that had not [changed them](fixing-bugs.md#tests-that-failed-now-and-then) broke what each guards. All three are as strict as before.

| test | change | it still fails if |
|---|---|---|
| `storage/test_buffer.py`, the slow unlink | It waits until the unlink has begun | the barrier does not wait; the room is freed early; the hello omits the copy; an old connection's barrier is answered |
| `worker/test_slow_flush.py` | It waits until the process has stopped | the cancel waits for the flush |
| `rehearsal/test_run.py`, no fencing | The planted bug also switches the rivals' guard off | the leader's write is fenced after all: with the rest still planted, nothing is reported. So the verdict comes from the missing fence. That guard has its own test, in `consensus/test_membership_sick.py` |

`Machine.confined` now asserts that it found a thread. Its first run in the lab then failed for another reason: `Path.glob` raises if a process ends during the scan of `/proc`. It uses `glob.glob`, and the next run got through.

## With the later fixes

Each was checked by a model that had not written it, mostly by breaking what it guards.

| test | change | verdict |
|---|---|---|
| `core/plan/test_allotments_of_steps.py` | The lifted step's parent has a task left, since an ended one lifts nothing | As strict, and it catches one more fault |
| `trials/meanings.py`, `releases.py` | Withdrawn outputs need a refused redo, and leave the bytes | Stricter. Every simulated output has one byte, so it cannot tell an estimate from the sum |
| `trials/destinations.py` | It takes parcels that only remove | As strict. No such parcel came in 27 seeds |
| `tape/`, a node's check of the site's checksum | One spoilt download blames the node, and two the file | As strict, by reading. It does not look at whether the task is held |
| `storage/test_buffer_moves.py`, the small disk | It waits for both nodes' reports | Stricter |
| `core/outputs/test_repair.py`, `core/buffer/test_moves.py` | A wait before the forged absence; a shared helper | As strict |
| `trials/production.py` | The simulated owner redoes only what a cancelled redo left | As strict, by reading: no rule changed |
| `storage/test_buffer_moves.py`, the failed fsync | The node refuses the copy, and leaves its removal to the leader | As strict, by reading. That the copy then goes is tested only with a simulated node, and by the tester's script |
| `storage/test_space.py`, `cli/test_notify.py` | An upload breaks off exactly once; a campaign's name | As strict, by reading |

## With the last fixes

Each was checked by a model that had not written it.

| test | change | verdict |
|---|---|---|
| `consensus/test_versions.py`, `site/test_credentials.py` | The mock follows the upgrade; a child that has ended is skipped | As strict: old and new catch the same breakages |
| `worker/test_pipelines.py` | Scripts wait for their job, not for a time | As strict, by reading |
| `coordinator/test_superseding_restored.py` | Two expected failures pass, and their open halves have tests of their own | Stricter. Four breakages got past it, and have tests now |
| `storage/export/test_export_late_writes.py` | Two expected failures gave way to held requests on real servers | Narrower. What the old ones still show is [a writer that does not see the lease](bugs/late-removal.md), which is listed, and an order that has not lapsed |
| `support/s3_servers.py` | A key that vanishes after the listing is skipped | Slightly looser, but every caller compares whole contents |
| `tape/`, the rigs | No visit is overdue unless a test asks, pins last 10 minutes, and a stop waits 30 s | Weaker for two constants, which `test_patience.py` now tests on a made-up clock. `test_samples.py` catches a shortened `UNSURE_POLLS` in only 3 runs of 6 |
| `tape/`, a denied gateway | It asks for blame after 240 polls, not at once | Weaker on timing, since blame at once held sound files. It now sets the clock, and asks at polls 239 and 241 |
