# Fixing some 400 bugs at once

Model testers had shown about 250 bugs of 0.2.0 on real processes. Four rounds of three new testers then found some 35, 23, 14 and 15 others. They were fixed side by side, by root cause. Each has [an entry](README.md#bugs).

## The fixes had bugs too

Further model testers, who had written none of it, then read the changes and attacked them. They found some 30 bugs in the first round, over half of them new, and every later round of attacks found regressions too. Every fix had passed its own test and its script, so those say little about its neighbours.

- **Two right fixes made a wrong one.** Task tables sent their further columns as lists, just as uploads came to refuse lists, and every such table was refused. The test of the first called the reader and not a leader,
  and its script counted *any* refusal as the cure. A refusal has to be checked for its words.
- **A window that was judged narrow was not.** [A removal](bugs/sibling-removes-the-new-file.md) was left as a check and then a delete, and another fix gave it a rival in plain use.
- **Stricter rules hit sound work:** [a payload's probes](bugs/unwaited-probe-fails-sound-payload.md), and [a column's heading](bugs/cksum-column-taken-for-adler.md).
- **A rule that reads shell scripts never settled.** [Judging pipelines](bugs/dropped-status-unseen.md) was patched five times, and each attack found both sound scripts that failed and broken ones that committed.
  A false test and a failure make the same system calls. Only a script that says `pipefail` is judged for sure.
- **A rule that was widened met cases that its old scope had kept out.** Giving up slots went from campaigns with `drop` to all, and then [two evicted each other](bugs/two-waiting-campaigns-rerun.md)
  and [an upload was stopped](bugs/upload-under-way-is-cancelled.md). Honouring [a step's priority](bugs/step-priority-is-ignored.md) starved the step of an urgent campaign.

## Scripts that no longer reach their fault

They end with no verdict, and were not changed. Each held when its fix went in, and each bug has its test.

| scripts | why | since |
| --- | --- | --- |
| refused-checkpoint-comes-to-life, lone-needs-more-than-16-mb | they swell the log with a long `reason`, which is refused | adapted, see below |
| one-stuck-unlink-hangs-submit, commit-on-a-given-up-node-is-never-repaired, drain-undo-counts-a-removed-copy | they wait for what no longer happens: an unlink under the first name, a lone first copy, a needed witness that is `drained` | adapted, see below |
| fallback-misses-unreaped-crash | its worker lacks `--no-require-ptrace`, so it rightly runs no task | [a copy with that option](bugs/fallback-misses-unreaped-crash.md) holds |

Copies of the first five reach the same faults by other roads, on real processes. Each shows its bug on `e457525` and holds on the fixed code, and each control holds on both. Each was judged by one run.

| script | the other road | on `e457525` |
| --- | --- | --- |
| refused-checkpoint-comes-to-life | some 9,500 drains of hosts with long names bring the checkpoint | the cluster never starts |
| lone-needs-more-than-16-mb | 6,500 such drains. The room that is named must also suffice | it waits at 20 MB free, and names no figure |
| one-stuck-unlink-hangs-submit | the unlink fails under each of the copy's names | `submit` has not returned in 45 s |
| commit-on-a-given-up-node-is-never-repaired | the worker has both receipts, and is cut off from the leader until the node is given up | 5 of 8 outputs have one copy, and none is degraded |
| drain-undo-counts-a-removed-copy | the drained node is no witness. Its spares do not count, and it is stopped | 22 outputs are lost with one disk |

The second holds only because its verdict accepts a named figure, here 46 MB. The promised 16 MB are [a known issue](bugs/lone-needs-more-than-16-mb.md).

Eleven more had a harmless pipeline, which was refused for a time. Since [the tracer judges pipelines](bugs/r13-pipeline-commits-cut-output.md), each holds unchanged, with its trigger and in its control:
amend-false-deletes-outputs, cancel-says-it-frees-nothing, bare-wait-answers-for-supplier, drop-takes-shared-copies, both suppliers-step-redo, no-destination-deletes-undelivered,
redo-gridlocks-output-area, redo-no-intermediate-ignored, slow-link-never-delivers and unstarted-node-takes-share.

## All the scripts again, after the redesigns

The catalog, the worker and delivery were then rewritten, so 277 scripts were run again on `e663fae1`, each once. The ten that need a large site were left out. 241 hold, and none shows a regression.

| scripts | result |
| --- | --- |
| 5: `r03`, `r04`, `r20`, `r24`, `k32` | show their known issues |
| `unknown-positions-idle-the-drives` | showed its bug, which is [now fixed](unknown-positions.md#a-small-archive) |
| 11 that replace a delivered file, or count a destination's files | ask for the contract that [write-once delivery](write-once.md) replaced. `step-redo-overwritten-by-old-upload` says "BUG", since it looks at the old path. A copy that looks under `redone/` holds |
| `locale-respells-output-names`, `edited-config-one-revision`, `one-owner-fills-output-area` | say "BUG". The first counts the manifests as outputs, the second does not send its file with the campaign, and the third sets no group's limit |
| 3 `rotten-task-list-*` | find no file to rot, since a short task list now lies in the log. Copies of two, with 4,000 tasks, hold |
| `from-disk-too-many-files` | moves a file with no checksum, which now needs `unchanged`. A copy with that holds |
| 6: five of those above, and `degraded-is-zero-with-most-nodes-gone` | [no longer reach their fault](restores-and-rosters.md) |
| 6 | did not run, since they need an older release, or another etcd, Python or XRootD |

For 0.4.0 the same 277 ran once more, on `3276453f`: 244 hold, and none that held before fails. Nine say "BUG", all among those above: the five known issues, and the four that ask for another contract or set-up.
Of the seven in `scale`, run a little earlier, four held. Two stop in their set-up, since mounts are now slowed and a move needs `--unchanged`. One [showed a real bug](bugs/shared-input-deposes-every-leader.md), now fixed.

A model tester mixed pilots, groups and yielding, and found two stalls. A campaign that had yielded, or had only deferred tasks left, wanted no slots, so `carousel pilots` never sent the worker that it needed to come back.
It now wants one. And lost outputs counted against their group's limit, which stopped the redo that would replace them.

## Tests that failed now and then

`make test` on two cores, with two processes on a busy machine, showed three. A worker left its scratch folder behind if its warden had just been killed, which was a real fault. A rehearsal's `resurrect` came before there was anything to bring back,
probably since a listing raced with the node's renames. And a test called `select` with a descriptor above 1,024.

`test_a_sample_and_usage_count_all_of_a_commands_processes` allowed 1 to 3 CPU-seconds, and saw 3.5 under load, where fresh pages can be slow. It now holds the figure to within a second above what the two processes measure themselves.

`test_staged_files_leave_room_on_the_disk_and_never_stop_dispatch` failed once under load. Its stand-in for the disk showed the first node's staged files to the second node too, which rightly called itself full at its next look, a second later.
With a pause of 3 s added it failed every time, and passes now that each node has a disk of its own. Its sizes and assertions are as they were.

`test_a_slow_unlink_keeps_its_space_and_holds_a_new_connections_barrier` failed once in eight runs side by side. It dropped the link at once after a delete, and a delete that has not yet begun rightly lapses with its link.
It now waits until the unlink is under way, and passed 32 runs. Its assertions are as they were.

`test_an_attempt_is_stopped_without_waiting_for_its_flush` failed once. It could cancel between its stand-in's note and its stop, and the process was then gone when the test came to kill it.
With a pause there it failed in the same way. It now waits until the process has stopped, which is the case that it is meant to test.

`test_a_leader_without_fencing_is_caught` failed in three runs of eight, since its planted leader asked its rivals, a guard that is new, and let go before it had acknowledged anything. The planted bug now switches that guard off too.

`test_a_receipt_from_a_node_that_is_given_up_is_stale` failed five runs of six at a load near 100. It forges the record of a long absence, and the leader's note that the node had come, due 4 s after its start, undid that.
With a pause of 1 s it failed every time. It and its neighbour now wait for that note first, and it passes with the pause. Their assertions are as they were.

`test_an_output_with_one_copy_says_when_it_has_room_for_the_second` failed one run in eight: the upload that was to break off once broke off at both nodes. The second now goes through.
Two tests in `tests/cli/test_notify.py` gave their campaigns one name, and so failed whenever they shared a cluster.

In `tests/worker/test_pipelines.py`, scripts slept for 0.3 or 1 s so that their job with `&` would end first. A job that outlives its script is judged otherwise, so with processes paused at random three sound scripts failed,
and with the sleeps taken out ten did, and one that is expected to fail passed. They now wait until the shell has reaped the job, and passed 776 runs with pauses. Their assertions are as they were.

In `tests/tape`, time runs 2,000 to 5,000 times faster, so deadlines of hours pass within a stall of the machine. Pauses of up to 0.5 s showed nothing. Stalls of up to 2 s between two callbacks, with slow flushes of the gateway's record, failed five tests of 98, and none after these changes:

- A visit was overdue after about a second, and the stand-in for the leader never orders a read again. So `test_an_outage_of_all_requests_stays_within_staged_bytes`, which is expected to fail, passed: with a stall of 2 s before the tenth poll it did so again, with the same log. In `connected`, no visit is now overdue unless the test asks for that, and a stop waits for its calls. That test also waits for a stage that has begun.
- Pins ran out after 3 s, or 7 s in `scene`. They then counted as leaked, or a real leak vanished and a test that is expected to fail passed. Both rigs now ask for ten minutes, as rehearsals do.
- `test_small_visits_grow_old_together_unless_the_site_forbids_it` raced the site's hour, and now stops the site's clock until the requests are in. Two tests of a refused cancel raced the start of the read, and now keep the file queued.
- `test_samples_that_may_not_be_staged_have_nothing_held_in_an_outage` had 1.8 s to end its outage in. The outage now ends by itself, 180 polls after the first stage. The outages in `test_blame.py` are still ended by the test, with some 4 s to spare.

`test_no_refused_download_is_blamed_while_a_request_waits[2]` was right to fail. A slow flush delayed a release, which left [no room to test the site](bugs/no-room-to-test-the-site.md): with flushes of 0.1 s it fails before that fix and passes after it.
The "overdue" in its log was a false lead, which turned up [another bug](bugs/paused-gateway-blames.md).

`test_one_that_skips_a_version_waits_and_harms_no_other` failed once in CI. Its mocked members went on saying 3.4 after their upgrade, so c1 got in only if it was at the gate within half a second of the others.
With its retries 6 s apart it failed every time, and it passes now that the mock follows the upgrade. The other failure of that run was [a real race](bugs/crash-reaped-while-seen.md).

The whole suite at a load of 150 then showed four more. Two were in `tests/tape`. The test of secrets read the arguments of a child that had just ended, and now skips such a one.
The search for the planted `a_spare_stays_condemned_when_the_other_copy_is_gone` takes 125 s of CPU, and ran into the limit of 300 s. That one is unchanged.

Three suites at once use up the blocks of ports, which a test process keeps until it ends: one suite takes some 280 of 440.
