# Bugs

One entry for each bug of 0.2.0 (commit `e457525`), or of a fix. A script that an entry names is a model tester's, and is kept in `tests/open_bugs` only while its bug is open.
Names that begin with `r` and a number were known from earlier entries.

## Tried, and still open

| entry | about |
| --- | --- |
| [absent-share-is-not-lent](absent-share-is-not-lent.md) | Work waits for an absent node whose share leaves too little of the cap |
| [crawl-beside-stalled-campaign](crawl-beside-stalled-campaign.md) | Tasks that nothing links to a stalled campaign crawled beside it |
| [lone-needs-more-than-16-mb](lone-needs-more-than-16-mb.md) | A single coordinator needed more free room than it said |
| [lowered-cap-stops-all-work](lowered-cap-stops-all-work.md) | A cap that is lowered below what half-read tasks hold stops all work |
| [one-input-waits-behind-wide-tasks](one-input-waits-behind-wide-tasks.md) | A campaign with one input a task waited for paused ones with which it shared nothing |
| [paused-step-paces-anothers-campaign](paused-step-paces-anothers-campaign.md) | Another owner's paused step paces a campaign that is later made intermediate, or given `drop` |
| [r03-old-disk-copies-deleted](r03-old-disk-copies-deleted.md) | Claimed copies that an old disk brings back are deleted |
| [campaign-queued-by-its-group-has-no-claims](campaign-queued-by-its-group-has-no-claims.md) | A campaign that only its group's limit has queued has no claims |
| [r04-queued-campaign-has-no-claims](r04-queued-campaign-has-no-claims.md) | A queued campaign is accepted with no claims, and its staged inputs are deleted |
| [stakes-fill-the-buffer](stakes-fill-the-buffer.md) | Requests for the files of a chain of tasks can wait for days. The crawl of the whole site is cured by a ceiling on stakes |
| [r18-forecasts-are-early](r18-forecasts-are-early.md) | Forecasts can be far too early |
| [r19-why-misses](r19-why-misses.md) | `why` sometimes omits the remedy that helps, or names one that does not |
| [r20-paused-campaign-stops-sharer](r20-paused-campaign-stops-sharer.md) | A paused campaign stops a healthy one that shares its inputs |
| [r21-newcomer-waits](r21-newcomer-waits.md) | An urgent newcomer waits for most of an older campaign whose half-read tasks keep the buffer full |
| [r24-power-cut-needs-operator](r24-power-cut-needs-operator.md) | With three witnesses, a power cut that one coordinator and one witness do not survive needs an operator |
| [r25-hot-file-stops-linked-campaign](r25-hot-file-stops-linked-campaign.md) | A node that was stopped in good order with a shared input stopped its readers for the whole grace |
| [r34-node-and-leader-lost-together](r34-node-and-leader-lost-together.md) | A storage node that is away for 7 s together with the leader has its files read again |
| [r36-draft-outlasts-its-node](r36-draft-outlasts-its-node.md) | A draft stays in a destination's folder if its node loses its disk |
| [r36-pins-stay-at-the-site](r36-pins-stay-at-the-site.md) | Files stay pinned at a tape site after a lost reply, or the loss of the gateway's folder |
| [roster-there-and-back](roster-there-and-back.md) | With the first `cluster.toml` put back, two old logs outvoted the current one |
| [sick-hold-half](sick-hold-half.md) | Sick campaigns that held half of a small buffer stopped a healthy one that shared nothing with them |
| [slow-node-is-noticed-late](slow-node-is-noticed-late.md) | A node that is only slow is noticed late, and a `submit` waits for that |
| [sound-tasks-flake](sound-tasks-flake.md) | Identical sound tasks committed or failed by chance |
| [storage-node-runs-twice](storage-node-runs-twice.md) | A storage node that ran twice swapped its link with its twin, and the buffer passed its cap |
| [twin-keeps-restarted-node-out](twin-keeps-restarted-node-out.md) | A refused twin kept the real node out after its restart |
| [unheard-node-stops-joined-reads](unheard-node-stops-joined-reads.md) | Under a new leader, an absent node stops tasks that would fit without it |

## Fixed

| entry | about |
| --- | --- |
| [pipes-left-open](pipes-left-open.md) | A `Client` that was dropped unclosed kept its threads and descriptors. Its loop now stops |
| [cpu-time-omits-children](cpu-time-omits-children.md) | A task's CPU time omitted the children of a process that ignored `SIGCHLD`. The tracer now adds up each process's own |
| [tape-service-grows](tape-service-grows.md) | The tape service seemed to leak. It was garbage that awaited its collection |
| [slow-follower-leads-etcd](slow-follower-leads-etcd.md) | A follower with a slow link stopped commits for 20 s, if its member led etcd. It now gives that lead up |
| [limit-of-threads](limit-of-threads.md) | A storage node that once could not start a thread never deleted, or never gave a receipt, again. Work now waits for the threads that are there |
| [returned-campaign-gets-no-probe](returned-campaign-gets-no-probe.md) | A campaign that stood aside in an outage stayed out until all others had ended. Each return now lasts for one probe |
| [first-notice-after-its-repeat](first-notice-after-its-repeat.md) | A paused leader's first try of a notice came after its successor's repeat. It now checks its lead again just before it sends |
| [cursor-misses-a-forgotten-place](cursor-misses-a-forgotten-place.md) | A cursor passed over a destination that a restore had forgotten |
| [client-call-hangs](client-call-hangs.md) | A slow call of the Python client could hang for ever. Its probes now end when cancelled |
| [errand-for-a-lost-service](errand-for-a-lost-service.md) | A request that came as the tape service went waited until the next failover. A stale mark is now cleared |
| [pilot-outlives-its-token](pilot-outlives-its-token.md) | A pilot that outlived its token failed every task. A refusal now has the node probed on a new connection |
| [abandon-takes-more-than-asked](abandon-takes-more-than-asked.md) | `abandon` gave up tasks that were held while it asked |
| [add-omits-what-is-taken-in](add-omits-what-is-taken-in.md) | `inventory add` now and then did not say what an open campaign took in |
| [alarm-names-no-such-command](alarm-names-no-such-command.md) | An alarm advised `carousel node undrain`, which is no command |
| [amend-back-forgets-the-mark](amend-back-forgets-the-mark.md) | A campaign that was amended back to an earlier folder had forgotten its mark |
| [amend-calls-delivered-output-lost](amend-calls-delivered-output-lost.md) | `amend --drop` called delivered outputs lost |
| [amend-false-deletes-outputs](amend-false-deletes-outputs.md) | `amend --intermediate false` turned the setting on, and outputs were deleted |
| [amend-hides-that-redo-keeps-command](amend-hides-that-redo-keeps-command.md) | An `amend` with a setting and a command did not say that running redos keep their command |
| [amend-intermediate-deletes-past-outputs](amend-intermediate-deletes-past-outputs.md) | `amend --intermediate` deleted earlier outputs with no word and no question |
| [amend-misses-reconnecting-worker](amend-misses-reconnecting-worker.md) | `pause` and `amend` missed the attempts that waited on a worker between two links |
| [amend-spills-into-other-redos](amend-spills-into-other-redos.md) | `amend` of one redo also changed every later redo of the same campaign |
| [amend-stray-word-is-a-command](amend-stray-word-is-a-command.md) | `amend --keep-logs true` made `true` the campaign's command |
| [amended-env-cuts-off-workers](amended-env-cuts-off-workers.md) | Amendments added up to an environment that no link could carry |
| [aside-by-any-submit](aside-by-any-submit.md) | Any submission made a stalled campaign stand aside, and deleted its staged files |
| [assign-bars-the-old-owner](assign-bars-the-old-owner.md) | After `assign` of a large request, its former owner's requests got no room |
| [assign-leaves-shared-behind](assign-leaves-shared-behind.md) | `assign STEP` left `STEP.shared` with the old owner |
| [audit-stops-reading-after-4-gib-ever](audit-stops-reading-after-4-gib-ever.md) | Once a cluster had ever made 4 GiB of outputs, `audit` never read one again |
| [azure-http-endpoint](azure-http-endpoint.md) | `az://` never delivered to an `http://` endpoint |
| [azure-large-file-panics](azure-large-file-panics.md) | No file of over 8 MiB could be delivered to Azure |
| [backup-of-large-catalog-times-out](backup-of-large-catalog-times-out.md) | `backup` gave up on a catalog that took its disk over a minute to read |
| [bad-copy-that-cannot-be-removed-is-never-reported](bad-copy-that-cannot-be-removed-is-never-reported.md) | A bad copy that could not be removed was never reported, and `audit` called the node clean |
| [bad-files-pass-for-an-outage](bad-files-pass-for-an-outage.md) | Ten bad files in a row, with nothing else left to read, pass for an outage of the site. A file is [never convicted](../failing-files.md) now |
| [bad-key-stops-all-delivery](bad-key-stops-all-delivery.md) | A key that the store rejected stopped the delivery of good outputs |
| [bad-sector-keeps-coordinator-down](bad-sector-keeps-coordinator-down.md) | One unreadable bulk file ended a coordinator at every start |
| [bad-sector-parks-the-task](bad-sector-parks-the-task.md) | A task went on waiting for over a minute after its unreadable input had been replaced |
| [bare-wait-answers-for-supplier](bare-wait-answers-for-supplier.md) | `wait` with no name answered for a supplier or a redo, and not for the work that it belongs to |
| [brief-lack-of-room-closes-group](brief-lack-of-room-closes-group.md) | A lack of room that passed by itself closed a step's group early |
| [broken-cartridge-makes-endless-outage](broken-cartridge-makes-endless-outage.md) | One broken cartridge among the samples made any bad file an outage without end |
| [broken-joiner-keeps-the-seat](broken-joiner-keeps-the-seat.md) | A coordinator that could not finish joining kept a healthy one out for ever |
| [buffer-limit-is-passed](buffer-limit-is-passed.md) | New reads passed `limit --buffer` |
| [busy-answer-shields-a-corrupt-file](busy-answer-shields-a-corrupt-file.md) | A corrupt file is never held if the gateway's own downloads always get a 5xx. A file is [never convicted](../failing-files.md) now |
| [cached-input-unchecked](cached-input-unchecked.md) | A shared input that had rotted in a worker's cache was given to tasks |
| [cancel-says-it-frees-nothing](cancel-says-it-frees-nothing.md) | Cancelling one of two steps said that it frees nothing, and deleted the parent's intermediate outputs |
| [cancelled-redo-splits-first-group](cancelled-redo-splits-first-group.md) | Cancelling a redo split a step's group that had yet to form |
| [cancelled-redo-splits-group](cancelled-redo-splits-group.md) | Cancelling a half-done redo split a step's task for good |
| [cancelled-wait-exits-0-undelivered](cancelled-wait-exits-0-undelivered.md) | A hook heard of a cancelled campaign's end before its outputs were delivered |
| [changed-path-keeps-superseded-copy](changed-path-keeps-superseded-copy.md) | After a change of path, a superseded file stayed at the old one if the redo made it alike |
| [checkpoint-memory-grows](checkpoint-memory-grows.md) | Each merge of the ledger took 2 GB more than the one before |
| [checksum-heading-is-ignored](checksum-heading-is-ignored.md) | Checksums under a heading such as `cksum`, or beside an empty `adler32`, were dropped in silence |
| [cksum-column-taken-for-adler](cksum-column-taken-for-adler.md) | An inventory's column `cksum` was taken for Adler-32, which made sound files unreadable |
| [clean-up-crosses-mounts](clean-up-crosses-mounts.md) | The worker emptied a shared folder that a command had left mounted in its scratch |
| [client-wait-generator](client-wait-generator.md) | `Client.wait` with a generator of names returned at once |
| [client-waits-for-itself](client-waits-for-itself.md) | A `Client` that was called from its own `watch`, or after a fork, hung for ever |
| [close-crashes-leader](close-crashes-leader.md) | Closing an open campaign whose step was far behind ended the leader |
| [closed-subfolder-starves-others](closed-subfolder-starves-others.md) | Outputs whose subfolder could not be written kept sound ones from being delivered |
| [collect-misjudges-paths](collect-misjudges-paths.md) | `collect` claimed files that stayed, and refused some that could go |
| [comment-swallows-rows](comment-swallows-rows.md) | A comment with an open quote swallowed the rows below it |
| [commit-on-a-given-up-node-is-never-repaired](commit-on-a-given-up-node-is-never-repaired.md) | An output that committed on a node that was already given up never got a second copy |
| [copied-folder-keeps-superseded](copied-folder-keeps-superseded.md) | A replacing redo leaves its superseded files if another campaign has them in a copy of the folder. Cured by [writing each path once](../write-once.md) |
| [copy-on-a-suspect-node-recorded-as-gone](copy-on-a-suspect-node-recorded-as-gone.md) | A copy that had come to a suspect node was recorded as gone |
| [correct-ignores-new-order](correct-ignores-new-order.md) | `inventory correct` took a file that was written anew further along its cartridge for one that had only moved |
| [correct-leaves-deferred-tasks](correct-leaves-deferred-tasks.md) | `inventory correct` left deferred the tasks that the wrong entry had stopped |
| [correct-misses-new-fseq](correct-misses-new-fseq.md) | `inventory correct` missed a new `fseq` on the same cartridge |
| [correct-with-failover-strands-campaign](correct-with-failover-strands-campaign.md) | A leader that died during `inventory correct` left the file's tasks deferred for good |
| [corrupt-file-never-held](corrupt-file-never-held.md) | Behind the gateway, a corrupt file was staged for ever and its task never held |
| [crash-reaped-while-seen](crash-reaped-while-seen.md) | With `--no-require-ptrace`, a crash went unseen if the parent waited for a process group |
| [csv-round-trip-renames-dataset](csv-round-trip-renames-dataset.md) | A table of files, written as CSV and given back, renamed the dataset `-20C` |
| [cta-folder-leaves-listings-out](cta-folder-leaves-listings-out.md) | A folder of CTA listings was taken in without those in `HX0002.gz`, or behind a link |
| [cut-off-node-stops-production](cut-off-node-stops-production.md) | A storage node that only the leader could reach stopped a whole production |
| [cut-output-commits](cut-output-commits.md) | Cut-off outputs committed after a clean-up, in `>(...)` and in a job with `&` |
| [cut-output-in-jobs](cut-output-in-jobs.md) | Cut-off outputs committed from jobs, and before a failed last stage |
| [cut-output-still-commits](cut-output-still-commits.md) | A cut-off input committed through `<(...)`, and behind `bash -Eeuc` |
| [damaged-sector-in-sqlite-crashes-node](damaged-sector-in-sqlite-crashes-node.md) | A zeroed sector in a node's database ended the node at every start |
| [data-option-never-founds](data-option-never-founds.md) | A first start with `--data`, as the manual has it, never formed a cluster |
| [dead-destination-with-step-halts-site](dead-destination-with-step-halts-site.md) | A dead destination still filled the output area, if a step read its campaign's outputs |
| [deep-folder-kills-worker](deep-folder-kills-worker.md) | A task that left folders 1,000 deep ended its whole worker |
| [deep-redirect-kills-workers](deep-redirect-kills-workers.md) | A redirect to a name 1,500 folders deep ended each worker |
| [degraded-is-zero-with-most-nodes-gone](degraded-is-zero-with-most-nodes-gone.md) | When most storage nodes fell silent together, no output counted as degraded for 15 s |
| [delete-compares-only-sizes](delete-compares-only-sizes.md) | A delete or a late drop took the last sound copies of a file that had changed at its destination |
| [delivered-counts-superseded](delivered-counts-superseded.md) | Superseded outputs counted as `delivered` |
| [delivered-outputs-called-lost](delivered-outputs-called-lost.md) | Outputs in no manifest were called lost though they existed, or delivered though they did not. They are now looked for, and else `not_found` |
| [denied-gateway-keeps-a-refused-file](denied-gateway-keeps-a-refused-file.md) | A refused file is never held if the gateway may not download. A file is [never convicted](../failing-files.md) now |
| [denied-key-still-leaves-superseded-files](denied-key-still-leaves-superseded-files.md) | A store that denied a node for a moment still left superseded files for good. Cured by [writing each path once](../write-once.md) |
| [denied-prefix-holds-up-the-rest](denied-prefix-holds-up-the-rest.md) | At an object store, outputs whose own paths were denied kept sound ones out |
| [deposed-leader-denies-campaign](deposed-leader-denies-campaign.md) | A leader that had been replaced said that a new campaign did not exist |
| [dissolved-task-leaves-its-files](dissolved-task-leaves-its-files.md) | The files of a dissolved task with no successor stayed at the destination |
| [done-while-outputs-are-owed](done-while-outputs-are-owed.md) | A campaign was `done` while written-off nodes had outputs that its destination lacked |
| [drain-fills-the-others-for-good](drain-fills-the-others-for-good.md) | A drain was accepted though the other nodes lacked room, and stopped all dispatch even once undone |
| [drain-fills-the-smaller-node](drain-fills-the-smaller-node.md) | A drain that could not fit was accepted when one of the other nodes was large |
| [drain-strands-large-file](drain-strands-large-file.md) | The only node that could stage a running campaign's files was let drain |
| [drain-unchecked-by-new-leader](drain-unchecked-by-new-leader.md) | A drain was not checked for room while a new leader had yet to hear a node |
| [drain-undo-counts-a-removed-copy](drain-undo-counts-a-removed-copy.md) | Draining and undraining the target of a copy left outputs with one copy, unseen |
| [drain-waits-for-shared-input](drain-waits-for-shared-input.md) | A drain waited for the last reader of a shared input on that node |
| [drain-waits-with-no-alarm](drain-waits-with-no-alarm.md) | A drain waits with no alarm while no other node can fsync a hot file |
| [drained-node-keeps-forgotten-outputs](drained-node-keeps-forgotten-outputs.md) | A node was called drained while it had outputs that a restore had forgotten |
| [drained-node-keeps-share](drained-node-keeps-share.md) | A node was called `drained` before it had given its share back |
| [drained-nodes-hide-too-large-output](drained-nodes-hide-too-large-output.md) | Beside two drained nodes, an output larger than any area waited for ever |
| [drained-with-the-last-copies](drained-with-the-last-copies.md) | After a restore, a node with the last copies of outputs showed as `drained` |
| [drop-takes-shared-copies](drop-takes-shared-copies.md) | `drop` on `STEP.shared` removed copies that the step had yet to read |
| [dropped-and-replaced-counts](dropped-and-replaced-counts.md) | Dropped outputs that a forgotten redo had replaced count as delivered after `resume`. Cured by [writing each path once](../write-once.md) |
| [dropped-restore-comes-back](dropped-restore-comes-back.md) | A restore that the other coordinators had overtaken came to life at a later restart |
| [dropped-status-unseen](dropped-status-unseen.md) | A failed stage still commits where nothing is traced, or where it passes for a probe |
| [emptied-folder-refuses-the-fix](emptied-folder-refuses-the-fix.md) | A redo's file was kept out by the folder that its superseded files had been in |
| [empty-shared-copy-kills-every-leader](empty-shared-copy-kills-every-leader.md) | A redo of `STEP.shared` with a command that leaves no file killed every leader |
| [empty-shared-input](empty-shared-input.md) | A campaign whose tasks shared one empty file made `status` answer 500 to everybody |
| [empty-supplier-kills-every-leader](empty-supplier-kills-every-leader.md) | An output of `STEP.shared` with no file killed every leader, again after each restart |
| [excused-probes-fail](excused-probes-fail.md) | Probes that the manual excuses failed within a subshell, Make or zsh |
| [exec-from-a-thread-hangs](exec-from-a-thread-hangs.md) | A program that called exec from a thread hung for ever |
| [expired-credentials-kill-nodes](expired-credentials-kill-nodes.md) | S3 credentials that ran out ended every storage node |
| [failed-fsync-names-no-file](failed-fsync-names-no-file.md) | A coordinator whose fsync failed exited with a bare "Input/output error" |
| [failed-fsync-of-staged-copy](failed-fsync-of-staged-copy.md) | One failed fsync of a hot file's new copy stopped a drain or a campaign, and a restart forgot it |
| [failed-job-under-timeout](failed-job-under-timeout.md) | A job that failed under `timeout` passed for one that ran out |
| [failed-stages-still-commit](failed-stages-still-commit.md) | Four more kinds of failed stage committed a cut-off output |
| [failing-delete-stops-all-reads](failing-delete-stops-all-reads.md) | One call that a tape site kept failing stopped all reads |
| [failing-request-is-never-made-again](failing-request-is-never-made-again.md) | A stage request that the site kept failing was never made again |
| [failover-kills-a-node-with-a-full-disk](failover-kills-a-node-with-a-full-disk.md) | A storage node with a full disk died at the next change of leader, and at every start after it |
| [failover-makes-manifest-404](failover-makes-manifest-404.md) | A manifest that was being written at a failover ended in a bare 404 |
| [failures-names-100-bad-files](failures-names-100-bad-files.md) | `failures` named only the latest 100 bad files |
| [failures-stops-naming-after-100](failures-stops-naming-after-100.md) | After 100 bad files, `failures` named no further one |
| [fallback-misses-unreaped-crash](fallback-misses-unreaped-crash.md) | Where `ptrace` is forbidden, the crash of a young child whose parent ignores CHLD went unseen |
| [fast-clock-silences-stall-alarm](fast-clock-silences-stall-alarm.md) | A leader whose clock was ahead silenced the next one's stall alarms |
| [fetch-and-delete-takes-unreplaced](fetch-and-delete-takes-unreplaced.md) | `--fetch --delete` deleted superseded outputs that had no successor, without fetching them |
| [fetch-calls-deleted-delivered](fetch-calls-deleted-delivered.md) | A fetch said that deleted outputs had been delivered |
| [fetch-crawls-past-paused-node](fetch-crawls-past-paused-node.md) | A fetch waited 30 s for a hung storage node at each output |
| [fetch-delete-superseded-saves-nothing](fetch-delete-superseded-saves-nothing.md) | `--fetch --delete --superseded` said "all verified", and deleted outputs that it had not fetched |
| [fetch-deletes-withdrawn-outputs](fetch-deletes-withdrawn-outputs.md) | `--fetch --delete` took the outputs of a half-finished redo, which it had not fetched |
| [fetch-misses-file-and-folder-clash](fetch-misses-file-and-folder-clash.md) | A fetch was not refused beforehand if one file lay where another needed a folder |
| [fetch-of-redo-passes-superseded](fetch-of-redo-passes-superseded.md) | `--fetch` by a redo's name passed the files that the redo had superseded |
| [final-and-duplicate-park-for-ever](final-and-duplicate-park-for-ever.md) | A task whose attempt exited with a final code, and its duplicate with another, stayed open for ever |
| [finish-tile](finish-tile.md) | The page gave a finish time while a campaign had no forecast |
| [finish-while-undelivered](finish-while-undelivered.md) | A campaign had a finish time while its destination was failing |
| [finished-trial-widens-redos](finished-trial-widens-redos.md) | A step's finished trial made a redo of one task supersede a whole group |
| [first-delivery-passes-for-roll-back](first-delivery-passes-for-roll-back.md) | A first delivery waits for a right that only a roll-back needs. Cured by [writing each path once](../write-once.md) |
| [flag-ignored-after-dissolve](flag-ignored-after-dissolve.md) | `redo --replace-superseded` replaced nothing for tasks whose forerunners an earlier redo had dissolved |
| [flipped-row-loses-copy-uncounted](flipped-row-loses-copy-uncounted.md) | A flipped bit in a row's task made the leader remove a good copy and go on counting it |
| [flipped-schema-bit-crashes-node](flipped-schema-bit-crashes-node.md) | A flipped top bit in the schema of the outputs' database crashed the node at every start |
| [follower-dies-of-dropped-entry](follower-dies-of-dropped-entry.md) | A follower ended when the log dropped an entry that it had applied |
| [forbidden-sample-holds-sound-files](forbidden-sample-holds-sound-files.md) | Sound files were held in an outage, if the site forbade the file that it was tested with |
| [forgotten-file-holds-its-path](forgotten-file-holds-its-path.md) | After a restore, a forgotten output's file held its plain path, or a late write of it replaced the new one. The new output now goes under `redone/` |
| [former-witnesses-not-asked](former-witnesses-not-asked.md) | An old log served though former witnesses that were up had later marks |
| [found-output-loses-copies](found-output-loses-copies.md) | An output that was found at its destination lost its good copies |
| [from-disk-too-many-files](from-disk-too-many-files.md) | `backup --from-disk` failed with over 1,020 bulk files |
| [frozen-behind-hung-task](frozen-behind-hung-task.md) | A queued campaign that waited for one hung task stopped all reads |
| [full-campaign-blocks-cartridge](full-campaign-blocks-cartridge.md) | A campaign with no room for its next file kept others from that cartridge |
| [full-disk-cannot-be-emptied](full-disk-cannot-be-emptied.md) | A storage node whose disk was full could not delete outputs |
| [arriving-copy-counted-twice](arriving-copy-counted-twice.md) | A node refused copies for which its share and its disk had room |
| [gained-checksum-is-not-checked](gained-checksum-is-not-checked.md) | A checksum that `inventory add` gave to a staged file was never checked |
| [gateway-stages-from-held-cartridge](gateway-stages-from-held-cartridge.md) | The gateway had the site mount a cartridge that was on hold |
| [gateways-swap-duty-for-ever](gateways-swap-duty-for-ever.md) | Two gateways whose disks stalled in turn swapped duty for ever. The damping now ends once both have been up for one and a half mounts |
| [grep-excuses-a-later-exit](grep-excuses-a-later-exit.md) | A `grep` without a match excused a later `exit 3`, and a cut-off output committed |
| [group-kill-races-with-fork](group-kill-races-with-fork.md) | A command that killed its own group could fail as if killed from outside |
| [group-never-closes-beside-busy](group-never-closes-beside-busy.md) | Beside a campaign that wanted slots, a step's group never closed for want of room |
| [growth-breaks-a-redos-selection](growth-breaks-a-redos-selection.md) | A redo could fail if its open campaign grew while it selected |
| [guard-kept-for-sick](guard-kept-for-sick.md) | The room kept for a campaign that could not run stopped a healthy one |
| [guards-let-cut-output-through](guards-let-cut-output-through.md) | A cut-off output committed under `\| tee`, or from a pipeline in a here-document |
| [half-stored-outputs-fill-the-areas](half-stored-outputs-fill-the-areas.md) | First copies of different attempts filled every output area, and nothing committed again |
| [handled-failures-blamed](handled-failures-blamed.md) | Handled failures and harmless jobs failed sound scripts |
| [hash-in-url-cuts-prefix](hash-in-url-cuts-prefix.md) | A `#` in a bucket's URL cut its prefix short |
| [head-and-long-address](head-and-long-address.md) | A follower answered HEAD with 503, and the error for a long address was not JSON |
| [held-back-campaign-freezes-reads](held-back-campaign-freezes-reads.md) | A campaign that was held back for its destination kept a drain of the buffer from ending |
| [held-bytes-zero-after-failover](held-bytes-zero-after-failover.md) | A new leader took held tasks to keep no buffer |
| [held-for-a-saved-redo](held-for-a-saved-redo.md) | A backup of 0.2.0 had a sound campaign held, and then called lost |
| [held-kill-interrupted](held-kill-interrupted.md) | With `--no-require-ptrace`, a shell's `kill` can fail if a child ends at that moment |
| [held-outputs-are-dropped](held-outputs-are-dropped.md) | Outputs that a restore held were dropped on the strength of deliveries that the forgotten redo had replaced |
| [held-step-tasks-halt-the-site](held-step-tasks-halt-the-site.md) | A step's held tasks let its intermediate parent fill the output area |
| [helper-dies-with-its-thread](helper-dies-with-its-thread.md) | A helper that asked to die with a threaded launcher fails a sound attempt |
| [hook-calls-partial-step-complete](hook-calls-partial-step-complete.md) | A hook was told that a step was complete, though it lacked an input |
| [hook-error-shows-address](hook-error-shows-address.md) | A failing command hook showed its secret address to every viewer |
| [hook-misses-end-of-idle-campaign](hook-misses-end-of-idle-campaign.md) | A new hook missed the end of an idle campaign that was closed at once |
| [huge-sample-kills-coordinators](huge-sample-kills-coordinators.md) | A step's sample of 10^20 tasks ended each leader in turn |
| [huge-sample-kills-every-leader](huge-sample-kills-every-leader.md) | A step's sample of 10^20 tasks ended each leader in turn, as a second tester found |
| [hung-disk-stops-all-repair](hung-disk-stops-all-repair.md) | One node whose disk hung during an order to copy stopped every repair and drain |
| [interrupted-trial-pins-its-files](interrupted-trial-pins-its-files.md) | A trial that failed after its client had left kept its files in the buffer |
| [inventory-list-of-step-500](inventory-list-of-step-500.md) | `inventory list --campaign STEP` failed with an internal error |
| [json-missing-on-full-disk](json-missing-on-full-disk.md) | A full disk gave a traceback, and no JSON |
| [kept-results-too-large-to-report](kept-results-too-large-to-report.md) | A worker could never hand in the results that it had kept through an outage |
| [kill-leaves-aside-file](kill-leaves-aside-file.md) | A node that was killed while it removed a superseded file left it in the folder under another name |
| [killed-fetch-leaves-empty-file](killed-fetch-leaves-empty-file.md) | A fetch that got TERM left an empty file under an output's name, and every repeat failed on it |
| [killed-ingest-leaves-half](killed-ingest-leaves-half.md) | An `ingest` that was killed left a whole inventory beside half of its cartridges |
| [large-delete-stops-all-commits](large-delete-stops-all-commits.md) | No task of any campaign could commit while many large outputs were being deleted |
| [large-delivery-order-cuts-off-storage](large-delivery-order-cuts-off-storage.md) | An order for outputs with many files outgrew a frame, and cut storage nodes off for ever |
| [large-file-lost-after-shares-shrank](large-file-lost-after-shares-shrank.md) | A large file was never read again once the shares had shrunk below it |
| [large-file-no-gap](large-file-no-gap.md) | A large file found no node with room beside a sick campaign's small ones |
| [large-file-waits-for-dead-node](large-file-waits-for-dead-node.md) | After the loss of any node, a file of most of the cap was never staged |
| [large-orders-cut-off-worker](large-orders-cut-off-worker.md) | Over 128 MiB of inputs' names, or a stored `env` of over 64 MiB, cut a worker off |
| [late-campaign-loses-shared-file](late-campaign-loses-shared-file.md) | A campaign that was submitted during a redo was delivered by a file that the redo then removed |
| [late-command-undoes-later-one](late-command-undoes-later-one.md) | A command that the client had given up and sent again arrived late, and undid the commands after it |
| [late-commit-crashes-leader](late-commit-crashes-leader.md) | A commit from a worker that had been given up ended the leader |
| [late-failure-commits](late-failure-commits.md) | A process that failed just after the command went unseen, and its cut-off output committed |
| [late-fork-event](late-fork-event.md) | Identical sound tasks failed at random on a busy machine |
| [late-manifest](late-manifest.md) | A manifest that landed after a restore had read the others listed forgotten outputs. An intent now goes before each |
| [late-plain-request](late-plain-request.md) | An HTTP request with no `Carousel-Call` can arrive late, and undo a later one |
| [late-removal](late-removal.md) | At an object store, a paused node's removal can take a later file. Cured by [writing each path once](../write-once.md) |
| [late-step-deposes-every-leader](late-step-deposes-every-leader.md) | A step that found a backlog of outputs with many files deposed every leader |
| [late-upload-overwrites](late-upload-overwrites.md) | On Google, Azure and stores that ignore conditions, a paused node's upload could overwrite a later file |
| [late-witness-behind-a-checkpoint](late-witness-behind-a-checkpoint.md) | A single coordinator's roll-back passed for good if it checkpointed and restarted before the witness that knew came back |
| [later-piece-never-replaces](later-piece-never-replaces.md) | A later piece of a remade output was refused for ever, for a bad file that waited for its delivery |
| [later-sweep-is-spent](later-sweep-is-spent.md) | A task that was deferred after its campaign's later sweep never got one |
| [latin1-locale-kills-storage-nodes](latin1-locale-kills-storage-nodes.md) | Under a Latin-1 locale, delivering a Greek name ended the storage nodes |
| [latin1-locale-kills-workers](latin1-locale-kills-workers.md) | Under a Latin-1 locale, an input with a Greek letter in its name ended each worker |
| [latin1-task-name-kills-every-leader](latin1-task-name-kills-every-leader.md) | A task name that was not UTF-8 ended every leader |
| [leader-keeps-file-lists](leader-keeps-file-lists.md) | Behind a slow destination, the leader kept the file lists of 20,000 outputs in memory |
| [lift-offered-above-the-cap](lift-offered-above-the-cap.md) | An alarm offered `limit --lift` for a limit above the cap |
| [request-yields-for-ever](request-yields-for-ever.md) | A request yielded and returned for ever, until the leader crashed |
| [lift-offered-for-task-above-the-cap](lift-offered-for-task-above-the-cap.md) | `limit --lift` was offered for a task that the whole cap could not hold |
| [linked-folders-lose-outputs](linked-folders-lose-outputs.md) | Two paths of one fetch were one file, and both outputs were deleted as verified |
| [links-do-not-follow-a-move](links-do-not-follow-a-move.md) | `outputs --link` did not follow a campaign to another folder |
| [locale-respells-names](locale-respells-names.md) | Under a Latin-1 locale, delivered and fetched files got other names |
| [lone-checkpoint-crashes-on-full-disk](lone-checkpoint-crashes-on-full-disk.md) | A checkpoint that met a full disk ended the coordinator |
| [lone-disk-lacks-one-blob](lone-disk-lacks-one-blob.md) | `backup --from-disk` gave nothing if the last disk lacked one bulk file |
| [lone-folder-from-before-restore](lone-folder-from-before-restore.md) | A single coordinator served a folder from before a restore |
| [lone-old-folder-passes-after-restart](lone-old-folder-passes-after-restart.md) | A single coordinator's old folder was refused once, and accepted after a restart |
| [lone-rollback-during-outage](lone-rollback-during-outage.md) | A single coordinator's roll-back of what it recorded while its witnesses were down could pass for good |
| [long-command-stalls-leader](long-command-stalls-leader.md) | A plan with a command of 28 MB cost the leader its term |
| [long-estimate-freezes-failures](long-estimate-freezes-failures.md) | A task with no retry left stayed open for hours after a campaign with a long estimate |
| [long-estimate-stops-rounds](long-estimate-stops-rounds.md) | One campaign's long estimate stopped the probes and verdicts of all others for hours |
| [long-notice-blocks-command-hook](long-notice-blocks-command-hook.md) | A notice of over 128 KiB blocked a command hook for ever |
| [long-outage-holds](long-outage-holds.md) | A long outage of a tape site holds tasks, if the inventory has few cartridges. A file is [never convicted](../failing-files.md) now |
| [long-reboot-fills-output-areas-for-good](long-reboot-fills-output-areas-for-good.md) | A slow reboot of one storage node filled the others' output areas for good |
| [loop-over-grep-fails-at-random](loop-over-grep-fails-at-random.md) | A sound loop over `zcat \| grep` failed at random |
| [lost-election-by-pauses-alone](lost-election-by-pauses-alone.md) | Pauses of the leader alone could leave a lost bid that rolled the catalog back |
| [lost-election-rolls-back-catalog](lost-election-rolls-back-catalog.md) | After a follower had lost a bid for the lead, the next full restart rolled the catalog back to that moment |
| [lost-temporary-writes](lost-temporary-writes.md) | A command that read zeros back from its temporary file committed a wrong result |
| [lower-cap-is-passed](lower-cap-is-passed.md) | A cap that was lowered was passed by new reads |
| [lowered-cap-blames-bystander](lowered-cap-blames-bystander.md) | After the cap was lowered, `why` told a campaign that held nothing to suspend itself |
| [maintenance-page-holds-every-task](maintenance-page-holds-every-task.md) | A maintenance page with status 200 in place of each download had every task held |
| [maintenance-page-swallows-releases](maintenance-page-swallows-releases.md) | A release that a maintenance page answered with 200 counted as done |
| [many-campaigns-crash-every-checkpoint](many-campaigns-crash-every-checkpoint.md) | After some thousands of campaigns, every checkpoint ended the leader |
| [many-outputs-hide-lost-writes](many-outputs-hide-lost-writes.md) | An output of many files hid the loss of a temporary file's writes |
| [many-results-never-reported](many-results-never-reported.md) | A worker with 72 large results lost its link three times a second |
| [missing-files-depose-every-leader](missing-files-depose-every-leader.md) | Missing files beside many held tasks cost every leader the lead |
| [mistyped-azure-url-kills-storage-nodes](mistyped-azure-url-kills-storage-nodes.md) | A mistyped Azure URL ended every storage node, at every start |
| [move-trades-durable-copy-for-unsynced](move-trades-durable-copy-for-unsynced.md) | A durable staged copy was deleted in favour of one that was never fsynced |
| [move-waits-for-read-only-node](move-waits-for-read-only-node.md) | A hot file's move waited for ever for a node whose buffer had become read-only |
| [moved-on-called-lost](moved-on-called-lost.md) | Files that were moved on are called lost, though the forgotten redo replaced nothing. Cured by [writing each path once](../write-once.md) |
| [name-becomes-option-in-script](name-becomes-option-in-script.md) | In a script, a name that begins with `-` was taken as an option |
| [named-operator-gets-backup](named-operator-gets-backup.md) | A named operator could download the backup |
| [namesake-holds-its-paths](namesake-holds-its-paths.md) | A campaign that a restore forgot whole holds the plain paths of its namesake |
| [nested-prefixes-overwrite](nested-prefixes-overwrite.md) | Two campaigns that reached one object through nested prefixes overwrote each other |
| [nested-subshells-kill-keeper](nested-subshells-kill-keeper.md) | 600 nested subshells that failed in a stage killed the keeper |
| [new-checksum-spares-staged-copy](new-checksum-spares-staged-copy.md) | A staged copy was served on after its entry had gained a checksum that it did not have |
| [new-filter-drops-notices](new-filter-drops-notices.md) | `notify add` with another `--only` or `--campaign` dropped the notices that waited |
| [new-filter-loses-a-clearing](new-filter-loses-a-clearing.md) | A hook whose filter changed as an alarm ended never heard that it cleared |
| [new-gateway-holds-sound-files](new-gateway-holds-sound-files.md) | A spell of wrong bytes holds sound files if the gateway has been served none. A file is [never convicted](../failing-files.md) now |
| [new-leader-and-failing-files](new-leader-and-failing-files.md) | A new leader forgot which files had failed in an outage, and showed a held campaign as running. The catalog and the campaign's own tasks now tell it |
| [new-leader-never-seeks](new-leader-never-seeks.md) | A new leader could fail to look for lost outputs at their destination |
| [no-alarm-beside-failing](no-alarm-beside-failing.md) | A bad release's probes hid the stall of the campaign that it held up |
| [no-destination-deletes-undelivered](no-destination-deletes-undelivered.md) | `amend --no-destination` said that undelivered outputs stay, and intermediate ones were deleted at once |
| [no-pipeline-refused-as-one](no-pipeline-refused-as-one.md) | Scripts with no pipeline were refused for having one |
| [no-ptrace-misses-signals](no-ptrace-misses-signals.md) | With `--no-require-ptrace`, a trapped signal and a crash under `SA_NOCLDWAIT` go unseen |
| [no-room-to-test-the-site](no-room-to-test-the-site.md) | A sound file was blamed if `staged_bytes` had no room for a file to test the site with |
| [no-way-around-a-lost-rack](no-way-around-a-lost-rack.md) | With one of two racks away, the way to go on was refused, or not shown |
| [odd-scratch](odd-scratch.md) | A cleaned scratch stopped a worker, a long one broke sockets, and one without locks gave a bare error |
| [old-cancelled-redo-not-taken-up](old-cancelled-redo-not-taken-up.md) | `redo --revision` did not take up what a cancelled redo of 0.1.0 had left |
| [old-failure-spends-the-patience](old-failure-spends-the-patience.md) | One corrupt file used up the patience for a later outage of the tape site. A file is [never convicted](../failing-files.md) now |
| [one-bad-file-stops-redo-and-neighbour](one-bad-file-stops-redo-and-neighbour.md) | One file that could not be replaced stopped the rest of its redo, and a campaign beside it |
| [one-cut-off-coordinator-blocks-the-start](one-cut-off-coordinator-blocks-the-start.md) | One coordinator that was cut off from the witnesses, or from the others' etcd, blocked the start |
| [one-etcd-member-answers-before-fsync](one-etcd-member-answers-before-fsync.md) | One coordinator on an early etcd answered before its fsync |
| [one-forbidden-file-stops-all-reads](one-forbidden-file-stops-all-reads.md) | One file that a tape site would not stage stopped all reads |
| [one-full-disk-blocks-the-start](one-full-disk-blocks-the-start.md) | One coordinator with a full disk kept the two healthy ones at the gate |
| [one-stuck-unlink-hangs-submit](one-stuck-unlink-hangs-submit.md) | One staged file that could not be unlinked made every later `submit` hang |
| [open-campaign-stays-refused](open-campaign-stays-refused.md) | An open campaign never took in files that had once not fitted |
| [open-parent-keeps-bad-files](open-parent-keeps-bad-files.md) | With an open parent, a dissolved task's bad file stayed beside its heir's |
| [others-step-removes-intermediates](others-step-removes-intermediates.md) | Another owner's step made a campaign's outputs go, once that was made intermediate |
| [outage-dissolves-redone-task](outage-dissolves-redone-task.md) | A storage node's outage dissolved a step's waiting task for want of room |
| [outage-of-polls-leaks-pins](outage-of-polls-leaks-pins.md) | An outage of a tape site's polls left every pin behind. Such pins are [parked](../gateway-adapters.md#pins), and keep their room |
| [outage-splits-first-group](outage-splits-first-group.md) | A storage node's outage closed a step's half-gathered group |
| [outdated-misses-redos](outdated-misses-redos.md) | `inventory outdated CAMPAIGN` left out the outputs of its redos |
| [outdated-misses-steps](outdated-misses-steps.md) | A step went on with the old content of a corrected shared file, and `outdated` denied it |
| [overdue-order-removes-rolled-back-file](overdue-order-removes-rolled-back-file.md) | An overdue order could remove a file that a later redo had delivered |
| [overwrite-removes-valid-file](overwrite-removes-valid-file.md) | `--fetch --overwrite` under a redo's name removed a file that a later redo had made again |
| [owner-replaces-operators-hook](owner-replaces-operators-hook.md) | An owner could replace, remove or run an operator's hook |
| [page-figures](page-figures.md) | Nine figures on the live page were wrong. Samples now carry their counts and gaps, and the tape service its tally |
| [page-link-holds-own-token](page-link-holds-own-token.md) | `carousel page` printed a person's own token as one that can only read |
| [parquet-trailing-space](parquet-trailing-space.md) | One space at the end of a Parquet cell split a task, or a dataset, in two |
| [passing-read-error-deletes-last-copy](passing-read-error-deletes-last-copy.md) | A read error that passed made storage nodes delete whole outputs, even their last copies |
| [passing-read-error-sets-all-outputs-aside](passing-read-error-sets-all-outputs-aside.md) | One failed read of a node's database made it give up all its outputs |
| [path-hides-further-column](path-hides-further-column.md) | A further column of inputs was missed if the campaign had a `path` |
| [paused-gateway-blames](paused-gateway-blames.md) | A gateway that was paused during its test of the site blamed a sound file |
| [paused-node-overwrites-fix](paused-node-overwrites-fix.md) | A storage node that woke from a pause completed its upload on top of the fix |
| [paused-step-takes-every-slot](paused-step-takes-every-slot.md) | Attempts that waited to store outputs for a paused step kept every slot |
| [pending-signal-commits](pending-signal-commits.md) | A TERM that a program noticed and left pending went unseen |
| [piled-verdicts-hold-sound-files](piled-verdicts-hold-sound-files.md) | Sound files were held after a spell in which a tape site served wrong bytes |
| [plain-requests-get-500](plain-requests-get-500.md) | Some plain requests got a bare 500 |
| [power-cut-loses-a-whole-copy](power-cut-loses-a-whole-copy.md) | A whole copy that came just before a power cut is removed at the next start |
| [progress-chart](progress-chart.md) | The page's progress chart rose past 100% after a redo |
| [put-back-stays-lost](put-back-stays-lost.md) | A file that was put back at its destination stayed lost |
| [quick-redo-gets-no-notice](quick-redo-gets-no-notice.md) | A hook never heard of a redo that took less than a second |
| [quick-return-of-follower-stops-all](quick-return-of-follower-stops-all.md) | A follower that vanished and was back within seconds stopped all commits |
| [r01-drain-removes-last-copy](r01-drain-removes-last-copy.md) | A drain could remove an output's last good copy |
| [r02-delayed-link-deletes-after-claim](r02-delayed-link-deletes-after-claim.md) | A delete that was long on its way removed a staged file that had been claimed since |
| [r02-unlink-after-new-claim](r02-unlink-after-new-claim.md) | A node that was stopped just short of an unlink deleted a staged file that had been claimed since |
| [r03-spare-deleted-as-other-is-lost](r03-spare-deleted-as-other-is-lost.md) | A spare was deleted although the other copy had been lost since the delete was sent |
| [r06-changed-disk-not-degraded](r06-changed-disk-not-degraded.md) | Outputs that vanished from a running node's disk went on counting as good |
| [r07-intermediate-drops-unread-files](r07-intermediate-drops-unread-files.md) | An intermediate output was removed with the files that no step's patterns matched |
| [r08-restore-calls-delivered-lost](r08-restore-calls-delivered-lost.md) | After a restore, outputs that were whole at their destination were called lost |
| [r09-lone-old-folder-deletes-outputs](r09-lone-old-folder-deletes-outputs.md) | A single coordinator on an old folder had outputs and inputs deleted before a witness answered |
| [r09-lone-old-folder-is-served](r09-lone-old-folder-is-served.md) | A single coordinator on an old folder answered until a witness was up |
| [r09-lone-short-rollback-unseen](r09-lone-short-rollback-unseen.md) | A single coordinator's roll-back of its last 0.1 s was never noticed |
| [r10-restore-forgets-redo](r10-restore-forgets-redo.md) | After a restore, outputs that a later redo had superseded counted as good again |
| [r11-redo-stops-half-way](r11-redo-stops-half-way.md) | A `redo --revision` that lost its leader and its caller took effect by half |
| [r12-redo-misses-old-redo](r12-redo-misses-old-redo.md) | `redo --revision` left out the outputs of a redo that 0.1.0 had stored |
| [r13-pipeline-commits-cut-output](r13-pipeline-commits-cut-output.md) | A pipeline whose first stage failed committed a cut-off output |
| [r14-trapped-signal-commits](r14-trapped-signal-commits.md) | Where `ptrace` is forbidden, a command that took TERM and exited with 0 committed half an output |
| [r15-sparse-column-is-dropped](r15-sparse-column-is-dropped.md) | A further column of inputs in a task table was missed if a sample of it had no file |
| [r16-cut-inventory-line](r16-cut-inventory-line.md) | An inventory that was cut inside its last number was taken in |
| [r16-rewritten-file-passes-for-repack](r16-rewritten-file-passes-for-repack.md) | With no checksum, a file that was written anew at the same size passes for a repack |
| [r17-short-outage-holds-few-files](r17-short-outage-holds-few-files.md) | An outage of a site's library while only a few files were wanted had them held as unreadable |
| [r22-dead-destination-halts-all](r22-dead-destination-halts-all.md) | One campaign's dead destination filled the output area, and every other campaign stopped |
| [r24-drained-node-stays-witness](r24-drained-node-stays-witness.md) | A witness was called `drained`, and once it was stopped one more fault ended all commits |
| [r25-new-leader-reads-nothing](r25-new-leader-reads-nothing.md) | A new leader read nothing for anybody while a node was down whose room joined tasks needed |
| [r26-bad-files-fill-the-budget](r26-bad-files-fill-the-budget.md) | A campaign whose staged files were all bad was probed for ever |
| [r28-second-sqlite-damage](r28-second-sqlite-damage.md) | The second damage to a node's database stopped the node until someone removed a folder |
| [r29-payload-reads-secrets](r29-payload-reads-secrets.md) | Where namespaces are refused, as in a container, a payload could read the cluster's tokens |
| [r29-root-payload-lifts-cover](r29-root-payload-lifts-cover.md) | Under a worker that runs as root, a payload unmounted the cover and read the tokens |
| [r30-owner-delivers-into-node-folder](r30-owner-delivers-into-node-folder.md) | A destination could be a storage node's own buffer |
| [r30-owner-webhook-to-loopback](r30-owner-webhook-to-loopback.md) | An owner's webhook could reach services on the leader's own machine |
| [r31-named-operator-hook-reads-secrets](r31-named-operator-hook-reads-secrets.md) | A named operator could read the cluster's secrets through a command hook |
| [r32-node-sees-operators-token](r32-node-sees-operators-token.md) | A storage node was sent the operator's token at each fetch |
| [r35-stuttering-disk](r35-stuttering-disk.md) | A tape gateway whose disk only stuttered was relieved by chance, and had no steady alarm |
| [r36-restore-leaks-outputs](r36-restore-leaks-outputs.md) | Outputs that a restore had forgotten filled the output area, and no command removed them |
| [r39-checkers-excuses](r39-checkers-excuses.md) | The checkers had gained excuses after failing runs |
| [rare-waits-without-ptrace](rare-waits-without-ptrace.md) | With `--no-require-ptrace`, two rare kinds of wait can fail a sound attempt |
| [raw-redirect-stops-reads](raw-redirect-stops-reads.md) | A redirect with a plain space in it stopped the reads |
| [read-only-spell-leaks-output-room](read-only-spell-leaks-output-room.md) | After a read-only spell, an empty output area refused every output until its node restarted |
| [readable-key-is-used](readable-key-is-used.md) | A signing key that others could read was used without a word |
| [readable-outputs-count-as-lost](readable-outputs-count-as-lost.md) | Outputs on two read-only nodes counted as lost, and were never copied off |
| [readers-plan-kills-coordinators](readers-plan-kills-coordinators.md) | A shared input with `../` a thousand times crashed each leader |
| [readers-uploads-stop-the-cluster](readers-uploads-stop-the-cluster.md) | Uploads filled each leader's disk, and stayed there |
| [recalls-fill-the-disk-and-stop-dispatch](recalls-fill-the-disk-and-stop-dispatch.md) | Staged files took a disk under the mark that stops dispatch, so nothing could release them |
| [redirect-query-respelled](redirect-query-respelled.md) | The gateway changed the spelling of a redirect's address |
| [redo-advice-and-settings](redo-advice-and-settings.md) | One redo's leave to discard files passed to later ones, and two pieces of advice did not help |
| [redo-deletes-unread-intermediate](redo-deletes-unread-intermediate.md) | After a redo, an intermediate output that had no file for its step was deleted unread |
| [redo-destroys-cancelled-steps-outputs](redo-destroys-cancelled-steps-outputs.md) | A redo of one step destroyed the sound outputs of a cancelled step beside it |
| [redo-fewer-files-strands-chain](redo-fewer-files-strands-chain.md) | After a redo whose outputs had fewer files, valid files never got through the later steps |
| [redo-file-replaces-its-sibling](redo-file-replaces-its-sibling.md) | Two files of one output had one path, and the second replaced the first as superseded |
| [redo-forgets-roots-old-mark](redo-forgets-roots-old-mark.md) | A redo that was sent to a folder that its root had left delivered into a bare mount point |
| [redo-gridlocks-output-area](redo-gridlocks-output-area.md) | A redo of an intermediate campaign filled the output area, and stopped the site |
| [redo-more-files-never-read](redo-more-files-never-read.md) | After a redo whose outputs had more files, a step never read the further ones, and they were deleted |
| [redo-no-intermediate-ignored](redo-no-intermediate-ignored.md) | `amend REDO --no-intermediate` was accepted, and the redo's outputs were deleted |
| [redo-of-cancelled-step-runs-nothing](redo-of-cancelled-step-runs-nothing.md) | A redo of a cancelled step said that its tasks ran again, and none did |
| [redo-overwrites-last-sound-copy](redo-overwrites-last-sound-copy.md) | A redo let a partial output replace the only copy of a sound one at the destination |
| [redo-removes-anothers-files](redo-removes-anothers-files.md) | `redo --replace-superseded` removed the only copies of what another owner's step had delivered |
| [redo-removes-file-behind-a-link](redo-removes-file-behind-a-link.md) | A redo removed a file that another campaign had delivered through a link. Cured by [writing each path once](../write-once.md) |
| [redo-removes-file-shared-meanwhile](redo-removes-file-shared-meanwhile.md) | A redo removed a file by which an output that committed meanwhile had just been delivered |
| [redo-removes-other-campaigns-file](redo-removes-other-campaigns-file.md) | A redo replaced a file by which another campaign's output had been delivered and dropped |
| [redo-stray-tasks-are-a-command](redo-stray-tasks-are-a-command.md) | `redo --task 1 2 3` redid task 1 with the command `2 3` |
| [redo-supersedes-what-cannot-be-remade](redo-supersedes-what-cannot-be-remade.md) | A redo superseded a sound output whose raw file was retired, so it could never be made again |
| [redo-swapped-names-never-deliver](redo-swapped-names-never-deliver.md) | A redo in which two tasks traded their files' names was never delivered |
| [redo-waits-behind-queued-redo](redo-waits-behind-queued-redo.md) | A redo that was queued for room held up every other redo and delete |
| [redo-with-rejected-frames-deadlocks](redo-with-rejected-frames-deadlocks.md) | A redo whose outputs had no file for a step in places stopped for good, with the bad files delivered |
| [refetch-after-write-error](refetch-after-write-error.md) | A repeated fetch verified files in the kernel's cache that the disk had refused |
| [refused-checkpoint-comes-to-life](refused-checkpoint-comes-to-life.md) | A checkpoint that etcd had refused was taken for real at the next start, which then waited for ever |
| [refused-debt-is-never-rescued](refused-debt-is-never-rescued.md) | A healthy campaign beside sick ones stopped for good, with room for its next task |
| [refused-file-outlives-the-outage](refused-file-outlives-the-outage.md) | A refused file was never held after an outage of the tape site. A file is [never convicted](../failing-files.md) now |
| [refused-gateway-blames-no-file](refused-gateway-blames-no-file.md) | A corrupt large file was never held if the site denied downloads to the gateway's machine |
| [refused-key-leaves-superseded-files](refused-key-leaves-superseded-files.md) | A store that refused the nodes' key for a moment kept superseded files for good |
| [refused-name-blocks-its-redo](refused-name-blocks-its-redo.md) | An output whose name the store refused kept its redo from being delivered |
| [refused-redo-changes-command](refused-redo-changes-command.md) | A `redo --revision` that was refused had withdrawn the revision and changed the command |
| [refused-redo-changes-the-campaign](refused-redo-changes-the-campaign.md) | A dry run promised a redo that was then refused half-way |
| [refused-redo-fills-the-area](refused-redo-fills-the-area.md) | A replacing redo whose outputs were all refused filled the output area, and stopped every campaign |
| [refused-step-is-accepted](refused-step-is-accepted.md) | `submit` of a step exited 2, and the step was running |
| [refused-step-is-submitted](refused-step-is-submitted.md) | A step whose shared file was refused was accepted all the same |
| [reinstated-without-files](reinstated-without-files.md) | An output that had never arrived was listed as standing |
| [remainder-of-remainder-invents-inputs](remainder-of-remainder-invents-inputs.md) | The remainder of a remainder gave a task inputs that it never had |
| [remainder-reorders-inputs](remainder-reorders-inputs.md) | A remainder gave a task its inputs in another order |
| [remainder-swaps-shared-inputs](remainder-swaps-shared-inputs.md) | Tasks that were run again from a remainder got their shared inputs in another order |
| [removal-signed-for-wrong-region](removal-signed-for-wrong-region.md) | A replacing redo never ended if the bucket's region was not the node's |
| [removed-pool-crashes-leader](removed-pool-crashes-leader.md) | A pool taken out of cluster.toml ended the leader |
| [renew-destroys-site-certificate](renew-destroys-site-certificate.md) | `renew` and `replace-coordinator` overwrote a site's own key |
| [repack-breaks-large-inventory](repack-breaks-large-inventory.md) | After one file moved, an inventory with 2 GiB of datasets' names took no more work |
| [repeat-listed-twice](repeat-listed-twice.md) | A call that was sent again was listed twice |
| [repeated-delete-takes-more](repeated-delete-takes-more.md) | A repeated delete took outputs that had been superseded since |
| [repeated-redo-has-no-claims](repeated-redo-has-no-claims.md) | A redo that rode out a failover was answered before it had claims |
| [repeated-redo-ignores-replace](repeated-redo-ignores-replace.md) | A redo that was repeated with `--replace-superseded` exited 0, and removed nothing |
| [replace-flag-sticks-to-steps](replace-flag-sticks-to-steps.md) | One `redo --replace-superseded` made every later redo remove a step's old files |
| [replace-superseded-spares-wrong-files](replace-superseded-spares-wrong-files.md) | A bad file was spared because another task had the same name and bytes at another path |
| [replans-for-ever](replans-for-ever.md) | The leader planned without end once the one node that a campaign fitted was written off |
| [respelt-destination-keeps-bad-files](respelt-destination-keeps-bad-files.md) | Another spelling of a destination left superseded files in place |
| [restore-believes-rolled-back-share](restore-believes-rolled-back-share.md) | After a restore, a rolled-back disk's old share let the buffer pass its cap |
| [restore-by-wrong-clock-ruins-ids](restore-by-wrong-clock-ruins-ids.md) | A backup from a clock that was years behind restored into a cluster that could never work |
| [restore-cannot-destroy-added-node](restore-cannot-destroy-added-node.md) | After a restore, a node that was added since the backup could not be declared destroyed |
| [restore-deletes-claimed-files](restore-deletes-claimed-files.md) | A restore deleted the staged files, though they were claimed |
| [restore-exceeds-cap-with-added-node](restore-exceeds-cap-with-added-node.md) | After a restore the buffer passed its cap if the absent node had been added since the backup |
| [restore-exceeds-the-cap](restore-exceeds-the-cap.md) | After a restore, the room of a node that was away was lent to the others |
| [restore-freezes-shares-for-retired-node](restore-freezes-shares-for-retired-node.md) | After a restore a retired node let shares shrink, but never grow |
| [restore-leaves-pacing-count-on-nodes](restore-leaves-pacing-count-on-nodes.md) | After a restore, forgotten outputs counted against the campaign that got their id, and its step's groups closed early |
| [restore-leaves-token-on-nodes](restore-leaves-token-on-nodes.md) | Storage nodes honoured a named token for a minute after a restore had revoked it |
| [restore-lends-room-of-added-node](restore-lends-room-of-added-node.md) | After a restore the room of an absent node that was added since the backup was lent to the others |
| [restore-lends-share-of-node-added-by-the-manual](restore-lends-share-of-node-added-by-the-manual.md) | After a restore the buffer passed its cap if only the operator's cluster.toml named the absent node |
| [restore-lends-share-of-rebuilt-node](restore-lends-share-of-rebuilt-node.md) | After a restore the buffer passed its cap if the absent node had been rebuilt since the backup |
| [restore-misses-old-redo](restore-misses-old-redo.md) | A restore holds nothing for a redo that was given before the upgrade. A head of 0.2.0 now holds all |
| [restore-revives-cached-content](restore-revives-cached-content.md) | After a restore, a worker served a file's old content from its cache |
| [restore-says-nothing-is-lost](restore-says-nothing-is-lost.md) | After one restore, `restore` of a longer backup said that nothing was lost |
| [restore-shrinks-buffer-for-good](restore-shrinks-buffer-for-good.md) | After a restore the nodes gave up most of their shares if one had been drained since the backup |
| [restore-with-lower-cap-passes-it](restore-with-lower-cap-passes-it.md) | After a restore under a lowered cap, an absent node's part of the old cap was not counted |
| [restore-with-new-disk-passes-cap](restore-with-new-disk-passes-cap.md) | After a restore the buffer passed its cap if one node had a new disk and another was away |
| [restore-with-old-witnesses](restore-with-old-witnesses.md) | With a saved `cluster.toml`, `restore` believed former witnesses |
| [restore-with-retired-node-freezes-shares](restore-with-retired-node-freezes-shares.md) | After a restore no share could grow again if a node had ever been retired |
| [restored-notices-unmarked](restored-notices-unmarked.md) | After a restore, notices came a second time without `maybe_repeat` |
| [resumed-step-never-runs](resumed-step-never-runs.md) | A large step never ran again after `suspend` and `resume` |
| [retest-gets-no-room](retest-gets-no-room.md) | A refused file outlives an outage if its pin leaves no room for a test. A file is [never convicted](../failing-files.md) now |
| [retried-task-leaves-step-done](retried-task-leaves-step-done.md) | A step passed for complete while a retried task of its parent waited for room |
| [reused-pid-hides-outside-signal](reused-pid-hides-outside-signal.md) | A stranger's TERM passed for the command's own, if its sender had the id of an ended process |
| [revoked-token-finishes-request](revoked-token-finishes-request.md) | A request whose body came after its token was revoked was carried out |
| [roll-back-without-listing](roll-back-without-listing.md) | A late replacement overwrote a roll-back if the key could not list uploads. Cured by [writing each path once](../write-once.md) |
| [rotted-copy-counts-as-good](rotted-copy-counts-as-good.md) | A rotted copy counts as good until something reads it. No fix is possible, so it is a stated assumption |
| [rotten-ledger-is-believed](rotten-ledger-is-believed.md) | A rotten segment of the ledger made the manifest name files that were never made |
| [rotten-ledger-kills-leader](rotten-ledger-kills-leader.md) | A damaged block of the ledger ended the leader at a delivery |
| [rotten-skipped-list-is-served](rotten-skipped-list-is-served.md) | A rotten list of skipped inputs was served unchecked |
| [rotten-task-list-is-spread](rotten-task-list-is-spread.md) | A rotten task list was copied to all coordinators under a good checksum |
| [rotten-task-list-is-used](rotten-task-list-is-used.md) | One flipped bit in the leader's task list gave a task another task's input |
| [rotten-task-list-spreads-to-all](rotten-task-list-spreads-to-all.md) | One flipped bit on the leader's disk became part of every coordinator's catalog |
| [rows-above-header-vanish](rows-above-header-vanish.md) | Rows above a header were taken for a title if they had another number of cells |
| [rucio-size-alone](rucio-size-alone.md) | A Rucio name matched another scope's file because their sizes agreed |
| [running-attempts-fill-the-area](running-attempts-fill-the-area.md) | Attempts that were running when their destination died filled the output area for every campaign |
| [same-file-on-s3-wait-exits-3](same-file-on-s3-wait-exits-3.md) | Outputs that wrote the same file to S3 at the same moment were refused |
| [saved-status-after-grep](saved-status-after-grep.md) | A script that exits with its failed program's 1 commits, if a `grep` said no in between |
| [scratch-with-space-splits-paths](scratch-with-space-splits-paths.md) | A space in the scratch's path split `{output}` in a script, and `rm` took a user's folder |
| [script-goes-on-after-an-error](script-goes-on-after-an-error.md) | A script went on after an error in an expansion, and committed |
| [second-failover-ends-command](second-failover-ends-command.md) | A long command gave up at once at its second failover |
| [second-header-differs](second-header-differs.md) | A second header with its optional columns in another order was taken for a repeat |
| [second-redo-leaves-bad-files](second-redo-leaves-bad-files.md) | A step that was redone twice before a delivery left the first release's files at the destination |
| [seed-73000181](seed-73000181.md) | A claimed copy was deleted because its read rested on a correction that was lost |
| [seed-91100195](seed-91100195.md) | The trials' owner asked for ever for a redo that named an abandoned task |
| [seed-93200070](seed-93200070.md) | A node refused a copy for which the leader had set room aside |
| [share-is-larger-than-the-disk](share-is-larger-than-the-disk.md) | A node took a share that its disk could not hold, and no alarm named the disk |
| [shared-file-is-the-log](shared-file-is-the-log.md) | With `keep_logs` on `STEP.shared`, tasks got the log of `cp` for their shared file |
| [shared-input-deposes-every-leader](shared-input-deposes-every-leader.md) | A large campaign with shared inputs cost every leader the lead |
| [shared-redo-reaches-another-owner](shared-redo-reaches-another-owner.md) | A redo of one's own `STEP.shared` superseded another owner's outputs |
| [sharer-removes-the-new-file](sharer-removes-the-new-file.md) | Of two tasks that had shared a file, one removed it just as the other had replaced it |
| [sibling-removes-the-new-file](sibling-removes-the-new-file.md) | One heir of a dissolved task removed the file that another had just delivered in the old one's place |
| [signed-url-in-alarm](signed-url-in-alarm.md) | An alarm quoted a signed URL |
| [sigwait-without-info](sigwait-without-info.md) | A TERM that a program took with `sigwaitinfo(set, NULL)` went unseen |
| [silent-source-stops-all-repair](silent-source-stops-all-repair.md) | A source that fell silent during an order to copy stopped all repair for many minutes |
| [site-refuses-one-node](site-refuses-one-node.md) | A tape site that refused one storage node had sound files called unreadable |
| [sizes-that-remain](sizes-that-remain.md) | A cluster's life, a storage node's hello and an upload's cells had limits |
| [slow-link-never-delivers](slow-link-never-delivers.md) | A large output never reached S3 over a link of under 100 Mbit/s |
| [slow-witness-keeps-cluster-down](slow-witness-keeps-cluster-down.md) | A witness that took over 2 s for an fsync kept the cluster from starting |
| [small-campaign-waits-behind-dead-destination](small-campaign-waits-behind-dead-destination.md) | A small campaign waited for as long as another's destination was dead |
| [small-page-faults](small-page-faults.md) | The page had six small faults |
| [small-upload-swells-leader](small-upload-swells-leader.md) | An upload of 729 bytes took 2 GB of the leader's memory |
| [sought-outputs-take-room](sought-outputs-take-room.md) | Outputs that were only looked for took room, and broke up a step's groups |
| [sound-idioms-now-fail](sound-idioms-now-fail.md) | Loops that end on a false test failed, though no program in them had |
| [sound-scripts-fail](sound-scripts-fail.md) | More sound scripts failed in a pipeline |
| [spares-called-lost](spares-called-lost.md) | Outputs with good spares were called lost. Now only a recorded search says that |
| [stale-word-of-no-room](stale-word-of-no-room.md) | An upload that had found room could lose its slot, and a campaign its one trial |
| [stall-passes-for-a-slow-disk](stall-passes-for-a-slow-disk.md) | A leader that stood still for 2 s during a trial of its disk gave up the lead |
| [starved-leader-holds-on](starved-leader-holds-on.md) | A starved leader that had been replaced kept its nodes for up to 44 s |
| [step-gets-log-for-shared-file](step-gets-log-for-shared-file.md) | A step's tasks read an empty log in place of their calibration |
| [step-keeps-old-input-sizes](step-keeps-old-input-sizes.md) | After a redo, a step's `input_bytes` kept the old sizes. The new ones are recorded |
| [step-mixes-datasets](step-mixes-datasets.md) | A step mixed datasets that files had been given after they were first listed |
| [step-never-delivers-to-rclone](step-never-delivers-to-rclone.md) | No step could deliver with the default path to a store that ignores conditions |
| [step-never-runs-after-outage](step-never-runs-after-outage.md) | A large step never ran again after its storage nodes had been away |
| [step-old-files-go-first](step-old-files-go-first.md) | A step's old file went before its new one was there |
| [step-on-supplier-wrong-manifest](step-on-supplier-wrong-manifest.md) | The manifest of a step that read `STEP.shared` named another campaign's files |
| [one-bug-stops-every-leader](one-bug-stops-every-leader.md) | Any loop or error that one leader met stopped each next one too |
| [step-patterns-hang-every-leader](step-patterns-hang-every-leader.md) | A step with 20,000 patterns stopped each leader in turn |
| [step-priority-is-ignored](step-priority-is-ignored.md) | A step's priority and deadline counted for nothing when slots were shared |
| [step-redo-command-spills](step-redo-command-spills.md) | A command for the redo of one task of a step ran on all its later tasks |
| [step-redo-name-reused](step-redo-name-reused.md) | A step's redo of another task under a used name was taken for a repeat |
| [step-redo-overwritten-by-old-upload](step-redo-overwritten-by-old-upload.md) | An old upload in parts landed on the redo's file, after that had been delivered and dropped |
| [step-redo-promises-beside](step-redo-promises-beside.md) | A step's redo said that old files stay beside the new ones, which they kept out |
| [step-redo-revives-bad-command](step-redo-revives-bad-command.md) | A step's redo made a removed input again with the bad command that a fix had replaced |
| [step-remainder-omits-lost](step-remainder-omits-lost.md) | A step's remainder left out its lost outputs |
| [step-sample-passes-with-no-task](step-sample-passes-with-no-task.md) | A step's trial that had no task to run exited 0 |
| [step-wait-three-too-soon](step-wait-three-too-soon.md) | `wait` called a new step held while it was still looking up its parent's outputs |
| [step-wait-zero-after-cancel](step-wait-zero-after-cancel.md) | `wait` exited with 0 for a step after one that was cancelled half-way |
| [step-wait-zero-with-inputs-missing](step-wait-zero-with-inputs-missing.md) | `wait` exited with 0 for a step that lacked an input, while its parent was still delivering |
| [step-waits-for-ever-on-shared](step-waits-for-ever-on-shared.md) | A step whose shared copies were deleted stayed `running` for ever after a redo |
| [store-404-leaves-superseded-files](store-404-leaves-superseded-files.md) | A store's front that answered 404 for a moment left superseded files for good |
| [store-maintenance-page-holds-campaign](store-maintenance-page-holds-campaign.md) | An object store's maintenance page was taken for somebody's file at every path |
| [store-without-conditional-delete](store-without-conditional-delete.md) | A store that refuses `If-Match` on a DELETE never got a redo's files |
| [submit-exits-2-accepted](submit-exits-2-accepted.md) | `submit --skip-unknown` exited 2 for a campaign that was accepted |
| [suppliers-redo-strands-its-step](suppliers-redo-strands-its-step.md) | A redo of `STEP.shared` superseded outputs whose inputs no redo would then make again |
| [suppliers-redo-supersedes-what-cannot-be-remade](suppliers-redo-supersedes-what-cannot-be-remade.md) | The redo of `STEP.shared` that `why` advises superseded a sound output whose raw file was retired |
| [suppliers-step-redo-kills-every-leader](suppliers-step-redo-kills-every-leader.md) | A redo for a step that read `STEP.shared` killed each leader in turn |
| [suppliers-step-redo-replaces-other-output](suppliers-step-redo-replaces-other-output.md) | A redo for a step that read `STEP.shared` put a calibration in the place of another campaign's output |
| [survivor-crashes-after-restore](survivor-crashes-after-restore.md) | A follower ended when the log dropped an entry that it had applied, after a restore |
| [suspended-attempts-keep-their-room](suspended-attempts-keep-their-room.md) | The outputs of attempts that could no longer win stayed, and kept other campaigns from running |
| [sweep-waits-for-stalled](sweep-waits-for-stalled.md) | A later sweep waited for a campaign that could read nothing |
| [task-table-with-extra-column-refused](task-table-with-extra-column-refused.md) | A task table with any further column of text was refused |
| [task-table-with-path-crashes-submit](task-table-with-path-crashes-submit.md) | `submit` crashed on a task table with `path` and a further column that had no text |
| [task-with-needs-starves](task-with-needs-starves.md) | An urgent campaign that named its memory got no slot beside a lesser one that named nothing |
| [term-waits-for-the-flush](term-waits-for-the-flush.md) | A worker that got TERM waited for its disk's flush |
| [tied-helper-killed-from-outside](tied-helper-killed-from-outside.md) | A cut-off output committed if a helper that was to die with its parent was killed from outside |
| [token-command-holds-up-reads](token-command-holds-up-reads.md) | A `token_command` that hung, or left an agent, stopped all reads. It now runs beside the calls |
| [too-large-bars-newcomers](too-large-bars-newcomers.md) | One campaign's oversized file kept every campaign with several inputs a task queued |
| [traded-names-wait-exits-3](traded-names-wait-exits-3.md) | `wait` exited with 3 while two tasks of a redo were trading names |
| [traded-names-with-drop-deadlock](traded-names-with-drop-deadlock.md) | A redo with `drop` stopped for good, when its first tasks took names that its later ones had |
| [tripped-campaign-waits-behind-dead-destination](tripped-campaign-waits-behind-dead-destination.md) | A campaign whose breaker had tripped got no probe while another's destination was dead |
| [two-fetches-lose-outputs](two-fetches-lose-outputs.md) | Two fetches into one folder overwrote each other, and both deleted their outputs |
| [two-mounts-pass-for-one](two-mounts-pass-for-one.md) | Two file systems of one kind passed for one. Cured by [writing each path once](../write-once.md) |
| [two-waiting-campaigns-rerun](two-waiting-campaigns-rerun.md) | Two campaigns whose outputs found no room threw each other's work away for ever |
| [unclaimed-large-file-ends-redundancy](unclaimed-large-file-ends-redundancy.md) | One large file in the inventory put the whole cap on one node |
| [uncovered-counts-lost-as-done](uncovered-counts-lost-as-done.md) | `inventory list --campaign` called a file done whose output was lost |
| [uncovered-list-drops-hash-names](uncovered-list-drops-hash-names.md) | A list that we wrote lost the names that begin with `#` when it was read back |
| [unflushed-output-commits-zeros](unflushed-output-commits-zeros.md) | An output that the worker's disk had refused committed with zeros in its place |
| [unknown-list-overwrites-list](unknown-list-overwrites-list.md) | A refused `submit` wrote its unknown names over the very list that it had read |
| [unmarked-job](unmarked-job.md) | A failed job committed if its shell had not marked it. Bash and zsh are now asked for `$!` |
| [unmounted-folder-made-again](unmounted-folder-made-again.md) | A redo, or `amend --drop`, made a missing destination again on a node's own disk |
| [unmounted-mount-point-unnoticed](unmounted-mount-point-unnoticed.md) | Outputs were delivered into a bare mount point, and dropped |
| [unquoted-number-respelt](unquoted-number-respelt.md) | An unquoted `+2` or `0o644` in a command was passed on in other digits |
| [unread-large-file-stops-campaign](unread-large-file-stops-campaign.md) | A large file that nobody reads left the nodes too little room when one was lost |
| [unreadable-during-redo](unreadable-during-redo.md) | No command fetched the outputs that a redo had superseded and then could not make again |
| [unreadable-note-kills-node-for-good](unreadable-note-kills-node-for-good.md) | A note of a delivery that gave an I/O error ended the node at every start |
| [unreadable-object-overwritten](unreadable-object-overwritten.md) | An object that the nodes might not read was overwritten by a large output |
| [unreadable-task-stops-the-rest](unreadable-task-stops-the-rest.md) | One task on an unreadable cartridge stopped the rest of its campaign |
| [unstarted-node-takes-share](unstarted-node-takes-share.md) | A storage node that had never started took a share of the cap |
| [untraced-probe-fails](untraced-probe-fails.md) | Where nothing is traced, a probe that nothing waits for fails a sound attempt |
| [unwaited-probe-fails-sound-payload](unwaited-probe-fails-sound-payload.md) | A sound payload failed for a helper that it had read from and never waited for |
| [unwritable-top-gets-no-mark](unwritable-top-gets-no-mark.md) | A destination whose top folder could not be written took no outputs |
| [up-stops-a-working-cluster](up-stops-a-working-cluster.md) | `up` stopped the healthy nodes that it had started because another hung |
| [upgrade-after-old-restore-has-no-buffer](upgrade-after-old-restore-has-no-buffer.md) | An upgrade left no buffer at all if 0.2.0 had made a restore, and some node was gone |
| [upgrade-counts-superseded-bytes](upgrade-counts-superseded-bytes.md) | After the upgrade, a campaign that was redone under 0.1.0 counted its superseded outputs' bytes |
| [upgrade-stalls-intermediate](upgrade-stalls-intermediate.md) | A production that 0.2.0 finishes stopped after the upgrade, and `why` blamed a step that had read everything |
| [upgrade-steps-missing](upgrade-steps-missing.md) | Three states that 0.2.0 can leave had no upgrade step |
| [upgrade-steps](upgrade-steps.md) | Three gaps in the steps of the upgrade |
| [upload-under-way-is-cancelled](upload-under-way-is-cancelled.md) | An attempt that had found room was stopped in mid-upload |
| [value-never-reaches-the-script](value-never-reaches-the-script.md) | A column stayed text, or a variable was empty, and the task committed |
| [variables-not-refused](variables-not-refused.md) | A variable was accepted if other text touched it |
| [verify-misses-lost-cartridge](verify-misses-lost-cartridge.md) | `library verify` passed a library that had lost a cartridge |
| [viewer-reads-env](viewer-reads-env.md) | A viewer could read the values of a campaign's `env` |
| [wait-cancelled-undelivered](wait-cancelled-undelivered.md) | `wait` exited with 0 for a cancelled campaign whose outputs were not delivered |
| [wait-zero-undelivered](wait-zero-undelivered.md) | `wait` let a script go on while a cancelled campaign's destination was empty |
| [waiting-attempt-beside-paused](waiting-attempt-beside-paused.md) | A paused campaign kept others' attempts waiting on a busy worker |
| [waiting-tasks-not-in-books](waiting-tasks-not-in-books.md) | The books left out the tasks that a suspended open campaign had announced |
| [waiting-tasks-vanish](waiting-tasks-vanish.md) | Tasks that an open campaign had yet to let in vanished when it was cancelled |
| [webhook-cannot-use-a-proxy](webhook-cannot-use-a-proxy.md) | A webhook could not be reached through a proxy |
| [wide-task-bars-the-worker](wide-task-bars-the-worker.md) | A task that needed all cores kept a worker idle for as long as one other task ran |
| [wide-urgent-task-starves](wide-urgent-task-starves.md) | An urgent task that needed all cores starved behind a lesser campaign with some long tasks |
| [withdrawn-bytes-count](withdrawn-bytes-count.md) | The bytes of a withdrawn revision counted until its redo superseded them |
| [woken-node-delivers-superseded](woken-node-delivers-superseded.md) | A storage node that woke from a pause carried out a delivery order that had lapsed long before |
| [woken-upload-revives-superseded-file](woken-upload-revives-superseded-file.md) | A node that woke from a pause completed the upload of a file that a redo had removed. Cured by [writing each path once](../write-once.md) |
| [zero-limit-submit-kills-leaders](zero-limit-submit-kills-leaders.md) | A submission under a buffer limit of 0 ended each leader in turn |

## Found in 0.4.0

Each says if it is still open. [The README](../../README.md#known-issues) lists those.

| entry | about |
| --- | --- |
| [abandon-in-parent-deletes-unread-outputs](abandon-in-parent-deletes-unread-outputs.md) | Giving up one task of a parent deleted the outputs that a `with_raw` step had yet to read |
| [abandoned-requests-keep-their-room](abandoned-requests-keep-their-room.md) | Ended requests counted against their owner's room |
| [accepted-file-is-refused-after-upgrade](accepted-file-is-refused-after-upgrade.md) | A repeat of a campaign that 0.4.0 had accepted was refused after the upgrade |
| [add-omits-open-campaigns-in-failover](add-omits-open-campaigns-in-failover.md) | In a failover, `inventory add` succeeded and was silent about open campaigns |
| [added-coordinators-are-never-learnt](added-coordinators-are-never-learnt.md) | After one coordinator became three, running nodes knew only the first |
| [added-node-puts-both-copies-on-one-machine](added-node-puts-both-copies-on-one-machine.md) | After `node add --rack`, both copies of outputs went to one machine |
| [added-table-forgets-its-estimates](added-table-forgets-its-estimates.md) | A listed table that was added to another cluster lost its mark of estimates |
| [address-limit-aborts-commands](address-limit-aborts-commands.md) | Commands aborted or hung under a login node's `ulimit -v` |
| [alarms-cure-collects-last-version](alarms-cure-collects-last-version.md) | `collect` removed last versions once their successors' dead folder had been left |
| [amend-and-back-disables-collect](amend-and-back-disables-collect.md) | After a move and a move back, `collect` never removed dropped outputs |
| [amend-back-removes-files-that-collect-left](amend-back-removes-files-that-collect-left.md) | A move back to an earlier folder removed the files that `collect` was to leave there |
| [amend-mixes-up-delivered-files](amend-mixes-up-delivered-files.md) | A delivered file got another's bytes when two URLs led to one folder |
| [amend-names-two-revisions](amend-names-two-revisions.md) | The answer of `amend` named two revisions |
| [amend-until-on-tape-drops-routed-files](amend-until-on-tape-drops-routed-files.md) | `amend --until on_tape --drop` dropped routed outputs that were not on tape |
| [amend-with-env-keeps-withdrawn-script](amend-with-env-keeps-withdrawn-script.md) | After `amend --script --env`, a running redo kept the bad script under a new number |
| [answered-retry-is-lost-in-failover](answered-retry-is-lost-in-failover.md) | A `retry` that had been answered was lost in a failover |
| [audit-reads-sqlites-own-cache](audit-reads-sqlites-own-cache.md) | `audit` passed small outputs that had rotted, because SQLite had them in memory |
| [audit-reads-the-cache-not-the-disk](audit-reads-the-cache-not-the-disk.md) | `audit` and the scrub read large outputs from the kernel's cache, and passed a rotten copy |
| [bad-file-on-tape-is-delivered-once-copies-go](bad-file-on-tape-is-delivered-once-copies-go.md) | A refused file on tape counted as delivered once the nodes lost their copies |
| [bad-hosts-hold-a-lone-task](bad-hosts-hold-a-lone-task.md) | Slow or many bad hosts got a sound task held, beside a host that worked |
| [bad-sector-in-seed-loses-whole-catalog](bad-sector-in-seed-loses-whole-catalog.md) | One bad sector near the end of a single coordinator's log, and `backup --from-disk` saved nothing |
| [bare-mount-below-destination](bare-mount-below-destination.md) | Outputs went into a bare mount point below the destination, and were dropped |
| [busy-answer-behind-redirector-leaks-pin](busy-answer-behind-redirector-leaks-pin.md) | One error in answer to a release, behind a redirector, leaves the file pinned |
| [busy-neighbour-lets-bad-hosts-cancel-a-map](busy-neighbour-lets-bad-hosts-cancel-a-map.md) | Bad hosts get a sound map cancelled while another owner keeps the good host busy |
| [cache-keeps-lost-write](cache-keeps-lost-write.md) | A write that the worker's disk lost got into its cache |
| [cache-serves-a-replaced-calibration](cache-serves-a-replaced-calibration.md) | Workers gave a redo the old calibration, though tape and the buffer had the new one |
| [call-hangs-on-dead-connection](call-hangs-on-dead-connection.md) | A call hung for ever if its connection died in silence |
| [campaign-stays-queued-after-a-drain](campaign-stays-queued-after-a-drain.md) | After a drain, a campaign that only just fitted stayed queued on an empty buffer |
| [campaigns-hook-is-not-told-of-its-stall](campaigns-hook-is-not-told-of-its-stall.md) | A step's hook was not told that its parent was held |
| [campaigns-hook-is-silent-when-tape-is-down](campaigns-hook-is-silent-when-tape-is-down.md) | A campaign's hook heard nothing while tape was down |
| [cancel-during-intake-spoils-the-books](cancel-during-intake-spoils-the-books.md) | A cancel during an open campaign's intake spoilt its books |
| [cancel-stalls-small-files](cancel-stalls-small-files.md) | After a large cancel, small files waited behind all its unlinks |
| [cancelled-step-lifts-group-outputs](cancelled-step-lifts-group-outputs.md) | A cancelled step lifted a group's `--outputs` |
| [cancelled-sums-pile-up](cancelled-sums-pile-up.md) | Each cancelled sum took a group further past its `--outputs` |
| [checked-function-commits-cut](checked-function-commits-cut.md) | `main \|\| exit 1` goes on after a failure inside `main` |
| [closed-successor-stalls-collect](closed-successor-stalls-collect.md) | One successor that cannot be read stalls a `collect` |
| [collect-before-the-cure-takes-last-version](collect-before-the-cure-takes-last-version.md) | A `collect` that was the first to meet a dead folder removed last versions |
| [collect-ends-at-copied-folder](collect-ends-at-copied-folder.md) | `collect` exited with 0 and removed nothing, at a folder that had been copied |
| [collect-exits-0-after-a-move](collect-exits-0-after-a-move.md) | `collect` exited with 0 though a move had stopped it |
| [collect-leaves-files-of-absent-data-server](collect-leaves-files-of-absent-data-server.md) | `collect` leaves the files of an absent data server, and says that they have left |
| [collect-refuses-after-an-earlier-move](collect-refuses-after-an-earlier-move.md) | `collect` refused sound successors of a step that had once had another folder |
| [collect-removes-long-after-its-look](collect-removes-long-after-its-look.md) | `collect` removed last versions long after it had seen their successors |
| [collect-says-removed-outputs-stay](collect-says-removed-outputs-stay.md) | `collect` says that outputs stay whose files it has already removed |
| [collect-skips-offline-files](collect-skips-offline-files.md) | `collect` left offline files on tape, and called them collected |
| [collect-takes-first-version-for-successor](collect-takes-first-version-for-successor.md) | A first version passed for a lost third, once `path` had been changed |
| [collect-takes-last-version-after-replacement](collect-takes-last-version-after-replacement.md) | `collect` removed a task's last version, whose successor had gone to a dead folder |
| [companion-is-not-beside-its-file](companion-is-not-beside-its-file.md) | An input's index or log was not beside it on the worker |
| [conda-python-runs-no-hook](conda-python-runs-no-hook.md) | Command hooks called a function that conda-forge's Python lacks |
| [container-hides-open-output](container-hides-open-output.md) | In a container, a function's open output went unnoticed and committed cut |
| [copied-descriptor-before-head-commits-cut](copied-descriptor-before-head-commits-cut.md) | A stage was excused though it wrote through a copy of an inherited descriptor |
| [copied-folder-disables-collect](copied-folder-disables-collect.md) | `collect` left the files of a folder that had been copied to a new disk without its mark |
| [copied-folder-passes-for-a-move](copied-folder-passes-for-a-move.md) | A copy of a storage node's folder passed for a move |
| [copies-two-and-three-keep-one](copies-two-and-three-keep-one.md) | A file that was listed as copies 2 and 3 kept only the second |
| [copy-of-an-unstarted-folder](copy-of-an-unstarted-folder.md) | A single coordinator served an old copy that was made just after `init` or `restore` |
| [correct-adds-a-twin](correct-adds-a-twin.md) | `inventory correct` added a file again under its other spelling |
| [correct-moves-unproven-second-copy](correct-moves-unproven-second-copy.md) | `correct` took a rewritten second copy for a move |
| [cramped-salvage-calls-outputs-lost](cramped-salvage-calls-outputs-lost.md) | Outputs that a salvage had no room for were called lost |
| [crashed-store-leaves-cut-files-in-the-way](crashed-store-leaves-cut-files-in-the-way.md) | A cut-off file that a killed rclone left held its campaign |
| [ctrl-c-is-ignored-after-submit](ctrl-c-is-ignored-after-submit.md) | Ctrl-C did not end a wait in a process that had submitted |
| [cure-loses-outputs-of-running-intermediate](cure-loses-outputs-of-running-intermediate.md) | A refused delete's advice cost a running campaign outputs |
| [cure-of-share-below-collects-last-version](cure-of-share-below-collects-last-version.md) | A second `collect` took the last versions after a share below the destination had died |
| [cure-removes-last-intermediate-copies](cure-removes-last-intermediate-copies.md) | `amend --no-destination` removed the last copies of intermediate outputs |
| [cursor-misses-redo-after-move](cursor-misses-redo-after-move.md) | After a move, no manifest told of a redo until a new output was delivered |
| [cursor-never-reads-a-far-site](cursor-never-reads-a-far-site.md) | The cursor never got a page from a far site |
| [cut-checksum-is-accepted](cut-checksum-is-accepted.md) | A listing that was cut in its last checksum was accepted |
| [cut-off-follower-honours-revoked-token](cut-off-follower-honours-revoked-token.md) | A follower that was cut off honoured a revoked token for ever |
| [cut-off-worker-keeps-first-tasks](cut-off-worker-keeps-first-tasks.md) | A worker that had lost the storage nodes kept a campaign's first tasks |
| [cut-off-worker-keeps-max-running](cut-off-worker-keeps-max-running.md) | A worker that had lost the storage nodes stopped a campaign with `max_running` |
| [cut-upload-removes-delivered-file](cut-upload-removes-delivered-file.md) | At rclone, a broken upload removed the file that the other holder had delivered |
| [damaged-database-makes-third-copies](damaged-database-makes-third-copies.md) | Large outputs were copied a third time after their database was damaged |
| [database-rolled-back-in-place-goes-unseen](database-rolled-back-in-place-goes-unseen.md) | A database that was rolled back under a running node went unseen, and its outputs passed for safe |
| [dcache-scan-drops-names-with-a-colon](dcache-scan-drops-names-with-a-colon.md) | A scan skipped names with `:`, `=` or `+` at a door that echoes the asker's spelling |
| [dead-rack-bars-restart-with-five-witnesses](dead-rack-bars-restart-with-five-witnesses.md) | A power cut that one of three racks does not survive needs an operator |
| [dead-route-is-listed-and-dropped](dead-route-is-listed-and-dropped.md) | Outputs were listed and dropped after their route was known to be dead |
| [dead-share-behind-a-link-costs-last-copies](dead-share-behind-a-link-costs-last-copies.md) | A dead share behind a link in the destination cost the last copies |
| [dead-share-below-destination-costs-last-copies](dead-share-below-destination-costs-last-copies.md) | A dead share under a destination cost the last copies of its outputs |
| [dead-unmarked-folder-costs-last-copies](dead-unmarked-folder-costs-last-copies.md) | A dead folder with no mark cost the last copies of its outputs |
| [declared-function-breaks-under-sh](declared-function-breaks-under-sh.md) | A script's function failed when it was handed to `sh` |
| [defer-loses-its-sweep-in-failover](defer-loses-its-sweep-in-failover.md) | The sweep that `defer` gives was lost in a failover |
| [delete-across-restore-takes-unfetched](delete-across-restore-takes-unfetched.md) | `--fetch --delete` across a restore deleted outputs that it had never fetched |
| [delete-takes-outputs-read-during-its-look](delete-takes-outputs-read-during-its-look.md) | A delete took last copies that a step let go of while it ran |
| [delete-takes-unreplaced-without-look](delete-takes-unreplaced-without-look.md) | A delete took superseded last versions whose folder had died |
| [delivered-output-on-an-absent-node-is-in-no-count](delivered-output-on-an-absent-node-is-in-no-count.md) | A delivered output whose last copy was on a written-off node was in no count |
| [detail-tells-of-uncommitted-campaign](detail-tells-of-uncommitted-campaign.md) | `detail` told of a campaign that never became durable |
| [detour-to-a-dead-library](detour-to-a-dead-library.md) | A failing file was turned to a library that was out |
| [doomed-attempt-hangs](doomed-attempt-hangs.md) | An attempt that could no longer commit ran for ever |
| [double-star-skips-top-folder](double-star-skips-top-folder.md) | A pattern with `**/` left out the files in no subfolder |
| [drained-holders-late-move-replaces-file](drained-holders-late-move-replaces-file.md) | At a redirector, the late move of a drained node could replace a delivered file |
| [drop-goes-by-an-old-look](drop-goes-by-an-old-look.md) | A drop could go by a look that was hours old |
| [dry-run-locks-the-old-release-out](dry-run-locks-the-old-release-out.md) | `restore --dry-run` made an earlier release refuse its own folder |
| [emptied-file-waits-for-ever](emptied-file-waits-for-ever.md) | A file that the site's crash left empty waited for tape for ever |
| [empty-database-before-head-fails](empty-database-before-head-fails.md) | A sound stage before `\| head` fails if it has an empty output open for reading and writing |
| [empty-folder-blocks-another-tasks-file](empty-folder-blocks-another-tasks-file.md) | One task's empty folder stopped the delivery of another's file |
| [empty-folder-breaks-a-steps-glob](empty-folder-breaks-a-steps-glob.md) | A step that 0.4.0 had accepted failed on its parent's empty folder |
| [empty-folder-stops-delivery-to-subfolders](empty-folder-stops-delivery-to-subfolders.md) | An empty folder that the nodes might not make stopped all delivery |
| [empty-folders-and-modes-are-dropped](empty-folders-and-modes-are-dropped.md) | An output's empty folders and modes were dropped |
| [ended-campaign-passes-max-priority](ended-campaign-passes-max-priority.md) | An ended campaign carried its priority past a group's highest |
| [ended-campaigns-keep-their-seats](ended-campaigns-keep-their-seats.md) | Campaigns that ended with an abandoned task kept their seats |
| [ended-sample-comes-back](ended-sample-comes-back.md) | An ended sample of a step came back to life during a redo |
| [error-file-counts-as-cut](error-file-counts-as-cut.md) | A saved stderr counted as a cut output |
| [escaped-space-hides-set](escaped-space-hides-set.md) | A script's own `set +e` did not hold after an escaped space and a `#` |
| [eval-of-hook-loses-its-set-plus-e](eval-of-hook-loses-its-set-plus-e.md) | An evaluated hook lost its `set +e` |
| [even-witnesses-serve-old-catalog](even-witnesses-serve-old-catalog.md) | With an even number of witnesses, coordinators on old disks served the old catalog |
| [extra-line-in-queue-kills-pilots](extra-line-in-queue-kills-pilots.md) | A line in the queue's listing that was no job killed `carousel pilots` |
| [failed-release-passes-staged-bytes](failed-release-passes-staged-bytes.md) | A refused release stopped counting, and was never made again |
| [failed-substitution-commits](failed-substitution-commits.md) | A failure in `echo "$(...)"` does not end a script |
| [failing-file-waits-for-other-clock](failing-file-waits-for-other-clock.md) | A failing file waited for the last leader's clock |
| [failing-releases-stop-reads-with-no-trouble](failing-releases-stop-reads-with-no-trouble.md) | While 300 failing releases were being halved, reads stopped with no trouble reported |
| [failing-requests-are-never-held](failing-requests-are-never-held.md) | Many failing requests on an idle site ran for ever, and were not held |
| [failover-ends-pause-between-retries](failover-ends-pause-between-retries.md) | A failover ended the pause between retries |
| [failover-forgets-the-breaker](failover-forgets-the-breaker.md) | Beside a campaign whose tasks all fail, each failover let some more work run |
| [failover-forgets-the-straggler](failover-forgets-the-straggler.md) | After a failover, a campaign's last attempt hung with no duplicate |
| [failover-forgets-uncharged-failures](failover-forgets-uncharged-failures.md) | A failover gave a failing task a new set of tries |
| [failover-passes-max-running](failover-passes-max-running.md) | A failover let a campaign pass its `max_running` |
| [failover-puts-retry-off-to-the-end](failover-puts-retry-off-to-the-end.md) | After a failover, retried tasks waited for all the campaign's others to end |
| [failover-reads-past-held-tasks](failover-reads-past-held-tasks.md) | Each new leader read more for a campaign that its held tasks had stopped |
| [failover-resolves-alerts](failover-resolves-alerts.md) | A change of leader ended Prometheus alerts whose causes stood |
| [failure-before-and-commits](failure-before-and-commits.md) | A failure before `&&` does not end a script |
| [failures-counts-tries-as-held-tasks](failures-counts-tries-as-held-tasks.md) | `failures` counted each try of a bad file as a held task |
| [fetch-delete-takes-unfetched-outputs](fetch-delete-takes-unfetched-outputs.md) | `outputs --fetch --delete` deleted delivered outputs that it could not fetch |
| [fetch-keeps-superseded-folders](fetch-keeps-superseded-folders.md) | `--fetch --overwrite` left a superseded output's empty folders |
| [fetch-misses-lost-write-and-deletes](fetch-misses-lost-write-and-deletes.md) | `--fetch --delete` deleted outputs whose fetched files the disk had refused |
| [fetch-takes-links-for-copies](fetch-takes-links-for-copies.md) | `--fetch --delete` into a tree of links copied nothing, and deleted |
| [fetch-to-fuse-is-never-flushed](fetch-to-fuse-is-never-flushed.md) | `--fetch --delete` flushed nothing on a FUSE file system |
| [files-go-into-bare-mount-point](files-go-into-bare-mount-point.md) | Whole files went into a bare mount point |
| [find-fails-after-closed-descriptors](find-fails-after-closed-descriptors.md) | `find \| head` failed once a stage had closed its inherited descriptors |
| [finished-in-place-reader-blocks-moves](finished-in-place-reader-blocks-moves.md) | An input was not moved for a pool though its reader in place had committed |
| [flaky-store-stops-all-drops](flaky-store-stops-all-drops.md) | A store that failed now and then stopped all drops |
| [flipped-epoch-keeps-node-out](flipped-epoch-keeps-node-out.md) | One flipped bit of its `epoch` file kept a node out, and nothing said why |
| [flocked-output-commits-empty](flocked-output-commits-empty.md) | A stage is excused for an output that `flock` holds and that it has yet to write |
| [flood-bars-others-requests](flood-bars-others-requests.md) | Requests waited for days behind a flood that claimed their files |
| [folder-left-under-04-collects-last-version](folder-left-under-04-collects-last-version.md) | `collect` took last versions for a dead route that had been left under 0.4.0 |
| [forked-client-hangs-in-submit](forked-client-hangs-in-submit.md) | A forked process with a client of its own hung in `submit` |
| [former-owners-hook-stays](former-owners-hook-stays.md) | After `assign`, the former owner's webhook still heard of the campaign |
| [found-output-leaves-steps-held](found-output-leaves-steps-held.md) | When a lost output turned up, its steps stayed held |
| [founders-begin-together](founders-begin-together.md) | After a power cut, two coordinators kept forming rival generations |
| [from-disk-needs-a-writable-disk](from-disk-needs-a-writable-disk.md) | `backup --from-disk` failed on a disk that was mounted read-only |
| [front-404-leaks-pins](front-404-leaks-pins.md) | A front's 404 passed for the site's word |
| [front-with-empty-json-leaks-pins](front-with-empty-json-leaks-pins.md) | A front that answered `200 {}` made the gateway forget its pins |
| [frozen-pilot-commits-cut-output](frozen-pilot-commits-cut-output.md) | A pilot that its cgroup's freezer paused committed a cut output |
| [full-bucket-refuses-delete](full-bucket-refuses-delete.md) | A bucket over its quota refused a sound delete |
| [full-destination-cannot-be-collected](full-destination-cannot-be-collected.md) | `collect` freed nothing at a full folder |
| [full-folder-one-large-output-stops-collect](full-folder-one-large-output-stops-collect.md) | One output with very many files stopped `collect` at a full folder |
| [full-folder-reserve-goes-to-dead-intents](full-folder-reserve-goes-to-dead-intents.md) | Intents of manifests that did not fit used up a full folder's reserve |
| [full-node-hides-worker-that-cannot-store](full-node-hides-worker-that-cannot-store.md) | A worker that missed one node of three kept its tasks, if another was full |
| [full-scratch-by-tmpfile-commits-cut](full-scratch-by-tmpfile-commits-cut.md) | A temporary file with no name filled the scratch unseen |
| [full-scratch-commits-cut-output](full-scratch-commits-cut-output.md) | A program that ignored a full disk committed its cut output |
| [function-commits-before-finalizers](function-commits-before-finalizers.md) | A function's output committed before its writer's finalizer had run |
| [function-commits-before-generators-finally](function-commits-before-generators-finally.md) | A function's output was taken before a kept generator's `finally` |
| [function-keeps-imports-default](function-keeps-imports-default.md) | A default that a module set at its import outranked each task's own variable |
| [gateway-as-pid-1-gathers-zombies](gateway-as-pid-1-gathers-zombies.md) | A gateway with no init gathered zombies behind an XRootD redirector |
| [given-up-attempt-loses-temporary-code](given-up-attempt-loses-temporary-code.md) | An attempt was ended before it could exit with its temporary code |
| [half-copied-secrets-are-taken-up](half-copied-secrets-are-taken-up.md) | A node that had got `ROLE.token` and not `ROLE.earlier` showed a token that no server knew |
| [hand-over-stops-before-collect-ends](hand-over-stops-before-collect-ends.md) | The guide's hand-over shut the cluster down while `collect` was at work |
| [held-cartridge-stops-other-requests](held-cartridge-stops-other-requests.md) | Requests for a held cartridge stopped their owner's others |
| [held-cartridge-stops-pairs-unseen](held-cartridge-stops-pairs-unseen.md) | A held cartridge stopped tasks with several inputs, with no alarm |
| [held-requests-fill-the-buffer](held-requests-fill-the-buffer.md) | One owner's failed requests took the whole buffer |
| [held-task-keeps-step-deferred](held-task-keeps-step-deferred.md) | After `resume`, one held task of the parent kept a whole group without claims |
| [here-document-ends-strictness](here-document-ends-strictness.md) | A `set +e` in a here-document let a sourced one hold in a subshell |
| [hold-hides-the-second-copy](hold-hides-the-second-copy.md) | A hold hid a second copy in the same library |
| [hold-turns-to-a-bad-second-copy](hold-turns-to-a-bad-second-copy.md) | Undoing a hold did not free files whose second copies had failed |
| [hpss-drafts-of-a-bad-file-fill-scratch](hpss-drafts-of-a-bad-file-fill-scratch.md) | Each try at a bad HPSS file left a draft, until the scratch was full |
| [hpss-fills-the-bare-mount-point](hpss-fills-the-bare-mount-point.md) | `hpss.sh` made its own guard folder on an unmounted scratch |
| [hung-library-stops-all-deliveries](hung-library-stops-all-deliveries.md) | While one library's mount hung, nothing was delivered to any folder |
| [hung-library-stops-scans-of-others](hung-library-stops-scans-of-others.md) | While one library's mount hung, so did a scan of another |
| [hung-library-takes-every-reading-thread](hung-library-takes-every-reading-thread.md) | One library's hung mount took the threads that read all others |
| [ingest-killed-in-clean-up-bars-all-ingests](ingest-killed-in-clean-up-bars-all-ingests.md) | An ingest that was killed as it cleaned up barred all later ones |
| [inherited-descriptor-before-head-commits-cut](inherited-descriptor-before-head-commits-cut.md) | A loop that wrote through an inherited descriptor was excused before `\| head` |
| [inner-slashes-add-a-twin](inner-slashes-add-a-twin.md) | `/d//f` and `./d/f` were added beside `/d/f` |
| [input-reads-only-the-first](input-reads-only-the-first.md) | A merge that said `{input}` read one file of each group, and all counted as done |
| [intermediate-passes-group-outputs](intermediate-passes-group-outputs.md) | A group kept many times its `--outputs` beside a step that only failed |
| [java-before-head-crawls](java-before-head-crawls.md) | `java Tool \| head` ran into its time limit |
| [job-redirected-to-head-commits-cut](job-redirected-to-head-commits-cut.md) | A job whose output became a pipe after its birth was excused for a cut file |
| [joined-tasks-wait-for-a-slow-stranger](joined-tasks-wait-for-a-slow-stranger.md) | Campaigns that kept each other's room stood still until an unrelated production ended |
| [killed-ingest-answers-for-another-folder](killed-ingest-answers-for-another-folder.md) | A killed ingest answered for another folder |
| [late-destination-omits-removed-outputs](late-destination-omits-removed-outputs.md) | Nothing said that a late destination would never get the removed outputs |
| [late-hsi-replaces-corrected-copy](late-hsi-replaces-corrected-copy.md) | A paused gateway's `hsi` put a file's old content over its corrected copy |
| [late-removal-after-collect-has-spared](late-removal-after-collect-has-spared.md) | A removal went on after `collect` had said that the outputs stay |
| [late-write-replaces-delivered-file](late-write-replaces-delivered-file.md) | XRootD's move and rclone could replace a delivered file |
| [later-sweep-waits-for-stopped-stranger](later-sweep-waits-for-stopped-stranger.md) | A later sweep waited for a stranger that a paused sharer had stopped |
| [lease-commits-lost-write](lease-commits-lost-write.md) | A lease committed an output of which its disk had lost a part |
| [lease-lent-again-before-it-lapses](lease-lent-again-before-it-lapses.md) | A task was lent again while its lease had not lapsed |
| [lease-lent-again-within-grace](lease-lent-again-within-grace.md) | A new leader lent a task again within the grace of its lease |
| [lease-loop-ends-at-a-run-of-bad-files](lease-loop-ends-at-a-run-of-bad-files.md) | A loop over leases ended after a run of bad files, with sound tasks left |
| [light-user-waits-behind-flood](light-user-waits-behind-flood.md) | A light user waited behind all the older requests of a flood in his group |
| [link-fails-after-replaced-folder](link-fails-after-replaced-folder.md) | `outputs --link` called its own links in the way, after a folder was replaced |
| [link-keeps-forgotten-campaigns-files](link-keeps-forgotten-campaigns-files.md) | `outputs --link` could not update its tree after a restore had forgotten the campaign |
| [link-of-redo-removes-standing-links](link-of-redo-removes-standing-links.md) | `outputs REDO --link` removed the links of outputs that the redo had not touched |
| [link-removes-others-links-after-replacement](link-removes-others-links-after-replacement.md) | Once a folder had been replaced, `--link` removed its user's own dead links into it |
| [link-removes-users-own-links](link-removes-users-own-links.md) | `outputs --link` removed links that its user had made |
| [links-pass-for-delivered-files](links-pass-for-delivered-files.md) | Symbolic links counted as delivered files, and the nodes dropped their copies |
| [listed-table-cannot-be-corrected](listed-table-cannot-be-corrected.md) | `inventory correct` refused the table that `inventory list` had written |
| [lobby-pushes-out-one-submits-own-files](lobby-pushes-out-one-submits-own-files.md) | One submit's sent files pushed each other out |
| [lock-file-counts-as-cut](lock-file-counts-as-cut.md) | A lock file counted as a cut output |
| [lock-in-output-fails-stage](lock-in-output-fails-stage.md) | A lock file in the output failed a stage before `\| head` |
| [locked-output-before-head-commits-cut](locked-output-before-head-commits-cut.md) | A stage was excused because its locked output was still in a buffer |
| [logs-gives-older-attempt-by-clock](logs-gives-older-attempt-by-clock.md) | `logs` gave an earlier attempt when leaders' clocks differed |
| [lone-backup-needs-witnesses](lone-backup-needs-witnesses.md) | A single coordinator that had restarted gave no backup without its witnesses |
| [lone-coordinator-commits-onto-broken-log](lone-coordinator-commits-onto-broken-log.md) | A single coordinator knew that its log was damaged, and went on acknowledging entries |
| [long-destination-path-cuts-off-storage](long-destination-path-cuts-off-storage.md) | One owner's long `destination.path` cut the storage nodes off |
| [long-scratch-skips-functions-atexit](long-scratch-skips-functions-atexit.md) | On a long scratch, a function committed without what its sent module's `atexit` writes |
| [look-counts-file-in-bare-mount-point](look-counts-file-in-bare-mount-point.md) | A file in a bare mount point passed for a delivered one |
| [lost-mark-fails-for-last-manifest](lost-mark-fails-for-last-manifest.md) | `NUMBER.lost` did not help if the lost manifest was the last |
| [lustre-takes-52-files-at-most](lustre-takes-52-files-at-most.md) | The Lustre script released nothing past 52 files |
| [many-engines-end-each-others-loops](many-engines-end-each-others-loops.md) | Many loops over leases ended each other with `TooFast` |
| [many-owners-waits-give-up](many-owners-waits-give-up.md) | Owners' waits used up one common rate, and gave up |
| [map-breaks-dataclass-defaults](map-breaks-dataclass-defaults.md) | A notebook's dataclass had false defaults in a task |
| [map-builds-objects-of-half-made-class](map-builds-objects-of-half-made-class.md) | A task built a notebook's objects before their class had its methods |
| [map-cannot-read-results-with-slots](map-cannot-read-results-with-slots.md) | `results()` could not read a dataclass with slots |
| [map-cannot-send-cached-function](map-cannot-send-cached-function.md) | `map` could not run a notebook's function that has `functools.cache` |
| [map-cannot-use-a-pool](map-cannot-use-a-pool.md) | A mapped function could not give the caller's other functions to a `multiprocessing.Pool` |
| [map-copies-library-sentinel](map-copies-library-sentinel.md) | A mapped task gets a copy of a library's sentinel |
| [map-drops-cached-functions-attributes](map-drops-cached-functions-attributes.md) | A cached function lost its attributes on the way to a task |
| [map-drops-override-and-submodule](map-drops-override-and-submodule.md) | A task lacked a class's override, and a submodule |
| [map-drops-subclasses](map-drops-subclasses.md) | Cuts that a mapped function looked for were missing in its task |
| [map-enum-loses-its-members-attributes](map-enum-loses-its-members-attributes.md) | An enumeration reached a map's task without its members' attributes |
| [map-enum-with-own-new-gets-wrong-values](map-enum-with-own-new-gets-wrong-values.md) | An enumeration with its own `__new__` had other numbers in a map's task |
| [map-fails-on-inherited-typeddict](map-fails-on-inherited-typeddict.md) | Every task of a `map` fails if a notebook's `TypedDict` inherits another |
| [map-fixes-send-bystanders](map-fixes-send-bystanders.md) | Fixes of `map` that guessed what a function uses broke sound maps |
| [map-gives-up-on-run-of-bad-files](map-gives-up-on-run-of-bad-files.md) | A run of bad files cancelled a map, or cut its partial results short |
| [map-is-cancelled-by-two-bad-hosts](map-is-cancelled-by-two-bad-hosts.md) | Two idle bad hosts got a sound map cancelled |
| [map-omits-global-of-listed-query](map-omits-global-of-listed-query.md) | Most ways to hold a query's text still failed in a task |
| [map-omits-global-of-query](map-omits-global-of-query.md) | A mapped function lacked a global that only a query names |
| [map-refuses-enum-with-unused-attribute](map-refuses-enum-with-unused-attribute.md) | `map` refused an enumeration whose members kept something that cannot be pickled |
| [map-registers-subclasses-twice](map-registers-subclasses-twice.md) | A class that registers its subclasses saw a spare one in a map's task |
| [map-results-lose-the-order-of-files](map-results-lose-the-order-of-files.md) | A map's results were not in the order of its list of files |
| [map-sends-global-of-any-text](map-sends-global-of-any-text.md) | A map was refused for a global that its function did not use |
| [map-shifts-results-of-an-array-of-files](map-shifts-results-of-an-array-of-files.md) | `map` gave one result too few for an array with a repeated name |
| [map-sorts-class-attributes](map-sorts-class-attributes.md) | A task saw a notebook class's attributes in alphabetical order |
| [map-splits-a-nonlocal](map-splits-a-nonlocal.md) | Closures that share a `nonlocal` got separate copies in a task |
| [map-tasks-share-a-class](map-tasks-share-a-class.md) | A map's tasks shared what they put on a notebook's class |
| [map-tasks-share-class-state](map-tasks-share-class-state.md) | A `map`'s tasks shared the state of a class |
| [mere-word-lets-sourced-set-e-hold](mere-word-lets-sourced-set-e-hold.md) | Words that only looked like `set +e` let a sourced function's hold |
| [mirror-with-two-copies-is-refused](mirror-with-two-copies-is-refused.md) | `--second-copies` refused a listing with two copies of a file |
| [missed-output-counts-as-dropped](missed-output-counts-as-dropped.md) | An output that was seen to be missing, and then lost, counted as delivered |
| [missing-inputs-misses-waiting-outputs](missing-inputs-misses-waiting-outputs.md) | `redo --missing-inputs` left out gone outputs that waited for their group |
| [missing-settings-strike-good-copies](missing-settings-strike-good-copies.md) | A missing cluster.toml had sound copies struck out |
| [mount-elsewhere-ends-function-process](mount-elsewhere-ends-function-process.md) | Any mount on the machine ended a function's process |
| [moved-redo-leaves-two-outputs-standing](moved-redo-leaves-two-outputs-standing.md) | A redo that moves alone leaves two standing outputs in its campaign's manifests |
| [moved-shared-input-stops-in-place-pools](moved-shared-input-stops-in-place-pools.md) | A shared input was moved to and fro, and each move voided the attempts that read it in place |
| [moved-tape-api-is-never-found-again](moved-tape-api-is-never-found-again.md) | A Tape REST API that moved was never found again |
| [moved-witness-is-silently-lost](moved-witness-is-silently-lost.md) | A single coordinator lost a witness that moved to a new address |
| [moves-pass-for-second-recalls](moves-pass-for-second-recalls.md) | The checker took inputs that were moved for a slow worker for second recalls |
| [moves-reset-the-tries](moves-reset-the-tries.md) | Moves of other files reset a bad file's tries |
| [name-of-four-numbers-hides-its-folder](name-of-four-numbers-hides-its-folder.md) | A name that began with four numbers passed for a garbled listing |
| [named-operator-stages-the-secrets](named-operator-stages-the-secrets.md) | A named operator read the cluster's own token through a task |
| [new-campaign-hides-replaced-folder](new-campaign-hides-replaced-folder.md) | Last copies went, though their folder had been replaced |
| [new-files-silence-stall-alarm](new-files-silence-stall-alarm.md) | New files silenced the stall alarm of an open campaign |
| [new-folder-removes-kept-intermediates](new-folder-removes-kept-intermediates.md) | A new folder's mark removed the last copies of intermediate outputs |
| [new-leader-waits-for-drained-node](new-leader-waits-for-drained-node.md) | A new leader ordered no read for 11 s, for an absent node that could hold nothing |
| [new-pilots-cut-short-the-wait-for-workers](new-pilots-cut-short-the-wait-for-workers.md) | Pilots that came while the leader hung made a failover repeat attempts |
| [new-plan-lifts-the-ceiling](new-plan-lifts-the-ceiling.md) | Each new plan started tasks with no ceiling on stakes, and each request started tasks far from the sweep |
| [no-forecast-and-no-reason](no-forecast-and-no-reason.md) | A campaign had no forecast, and no reason for that |
| [no-pilot-and-no-yield-for-queued](no-pilot-and-no-yield-for-queued.md) | A campaign that was queued behind a paused one got no pilot, and no yield |
| [no-slot-group-waits-behind-long-task](no-slot-group-waits-behind-long-task.md) | A group with no slot had its task parked behind another group's long one |
| [nodes-trust-less-than-the-gateway](nodes-trust-less-than-the-gateway.md) | Storage nodes did not trust the system's folder of authorities |
| [old-bash-goes-on-after-redirection](old-bash-goes-on-after-redirection.md) | Bash 4.4 goes on after a loop's redirection has failed |
| [old-bash-misses-loop-after-nested-quotes](old-bash-misses-loop-after-nested-quotes.md) | An old Bash ran a redirected loop that passed for quoted text |
| [old-bash-refuses-script-with-no-loop](old-bash-refuses-script-with-no-loop.md) | An old Bash refused scripts that were safe in it, and ran some that were not |
| [old-bash-second-redirection-commits](old-bash-second-redirection-commits.md) | An old Bash ran a loop whose second redirection failed |
| [old-campaigns-lost-outputs-fire-no-alert](old-campaigns-lost-outputs-fire-no-alert.md) | Lost outputs of a campaign with 200 later ones fired no alert |
| [old-destination-has-no-manifests](old-destination-has-no-manifests.md) | A destination that 0.3.0 had filled could not be linked |
| [on-tape-damage-before-eviction](on-tape-damage-before-eviction.md) | Damage between the last look and the eviction passed for a copy on tape |
| [on-tape-drops-for-damaged-file](on-tape-drops-for-damaged-file.md) | Both good copies were dropped for a file that was damaged while it waited for tape |
| [on-tape-intermediate-goes-unchecked](on-tape-intermediate-goes-unchecked.md) | An intermediate campaign's copies went for a file on tape that nobody could check |
| [on-tape-lost-copies-skip-the-recall](on-tape-lost-copies-skip-the-recall.md) | A damaged offline file was listed as delivered if the nodes had lost their copies |
| [on-tape-outage-skips-the-check](on-tape-outage-skips-the-check.md) | An outage of a site's `stage` passed for a refusal, and a damaged file's copies were dropped |
| [on-tape-recall-stays-pinned](on-tape-recall-stays-pinned.md) | A file that `on_tape` recalled stayed pinned for a day |
| [one-closed-folder-stops-all-drops](one-closed-folder-stops-all-drops.md) | One closed folder stopped all drops |
| [one-file-keeps-its-neighbours-pinned](one-file-keeps-its-neighbours-pinned.md) | One file whose release got 403 or 500 kept its whole batch pinned |
| [one-listing-spells-a-file-thrice](one-listing-spells-a-file-thrice.md) | One listing made three entries of one file |
| [one-node-denied-refuses-delete-and-collect](one-node-denied-refuses-delete-and-collect.md) | One node without the right to read failed every delete and `collect` |
| [one-odd-name-hides-xrootd-folder](one-odd-name-hides-xrootd-folder.md) | One name that is not UTF-8 hid its whole folder at XRootD |
| [open-campaigns-new-files-crash-the-leader](open-campaigns-new-files-crash-the-leader.md) | New files of an open campaign crashed the leader |
| [other-redo-passes-for-a-repeat](other-redo-passes-for-a-repeat.md) | A different redo under a used name passed for a repeat |
| [outage-behind-redirector-fails-waiting-files](outage-behind-redirector-fails-waiting-files.md) | An outage behind an XRootD redirector cost waiting recalls their place |
| [outage-behind-redirector-leaks-pins](outage-behind-redirector-leaks-pins.md) | Releases made while the server behind a redirector was down left their files pinned |
| [outage-counts-as-failing-time](outage-counts-as-failing-time.md) | `wait` took an outage for time in which every task had failed |
| [outage-stops-a-running-attempt](outage-stops-a-running-attempt.md) | When all workers lost the storage nodes, a finished result was thrown away |
| [own-err-trap-ends-strictness](own-err-trap-ends-strictness.md) | A script's own `ERR` trap let a sourced `set +e` hold |
| [owner-delivers-into-moved-data-folder](owner-delivers-into-moved-data-folder.md) | Outputs were delivered into a coordinator's data folder |
| [owner-delivers-into-the-archive](owner-delivers-into-the-archive.md) | Outputs were delivered into the archive |
| [owner-writes-anothers-manifests](owner-writes-anothers-manifests.md) | An owner could deliver files as another campaign's manifests |
| [owners-share-nothing-without-a-group](owners-share-nothing-without-a-group.md) | Owners shared nothing until a group existed |
| [page-calls-a-wrong-token-an-outage](page-calls-a-wrong-token-an-outage.md) | A follower's page called a wrong personal token an outage |
| [page-counts-waiting-attempts-as-slots](page-counts-waiting-attempts-as-slots.md) | A group's "Slots" counted attempts that held none, and its open campaigns left some out |
| [page-has-five-small-faults](page-has-five-small-faults.md) | The page misdescribed a cancelled campaign, and had four more small faults |
| [page-hides-late-campaigns](page-hides-late-campaigns.md) | "Most urgent first" hid late and paused campaigns behind queued requests |
| [page-is-blind-beside-a-hung-leader](page-is-blind-beside-a-hung-leader.md) | A hung leader blinded the page for 14 s, though another led within 5 |
| [page-shows-the-wrong-tasks-failure](page-shows-the-wrong-tasks-failure.md) | The page and `failures` showed the log of a task that had committed, and not of those that were held |
| [parent-outruns-step-with-shared](parent-outruns-step-with-shared.md) | A parent freed files before its `with_raw` step with `shared` had claimed them |
| [parents-redo-writes-under-a-closed-endpoint](parents-redo-writes-under-a-closed-endpoint.md) | A former member wrote under a closed endpoint by a redo of her step's parent |
| [parents-retry-undoes-steps-abandon](parents-retry-undoes-steps-abandon.md) | A parent's retry ran a group that the step's owner had abandoned |
| [partial-results-hide-failed-fetch](partial-results-hide-failed-fetch.md) | Partial results silently left out those that could not be fetched |
| [passing-error-makes-archived-output-lost](passing-error-makes-archived-output-lost.md) | A passing error of `archiveinfo` made outputs lost that the site had |
| [path-reaches-under-a-closed-endpoint](path-reaches-under-a-closed-endpoint.md) | A `path` reached under an endpoint that was closed to its owner |
| [paused-campaigns-room-stops-another-unseen](paused-campaigns-room-stops-another-unseen.md) | A paused campaign's room stopped another, with no alarm |
| [paused-node-removes-after-collect-has-spared](paused-node-removes-after-collect-has-spared.md) | A paused node removes files after `collect` has said that they stay |
| [paused-single-coordinator-is-not-fenced](paused-single-coordinator-is-not-fenced.md) | A single coordinator that had been replaced went on accepting changes |
| [pilot-near-deadline-keeps-task-from-idle-pool](pilot-near-deadline-keeps-task-from-idle-pool.md) | A pilot near its deadline kept a task from an idle pool |
| [pilots-inherit-memory-of-their-factory](pilots-inherit-memory-of-their-factory.md) | Pilots took the memory of the job that submitted them |
| [pilots-on-another-cluster-pass-max](pilots-on-another-cluster-pass-max.md) | Pilots on another Slurm cluster were taken for dead, and `--max` was passed |
| [pilots-wait-with-no-reason](pilots-wait-with-no-reason.md) | Pilots that Slurm would never start waited with no reason shown |
| [pins-misses-the-standby](pins-misses-the-standby.md) | `library pins` left out a standby's pins |
| [pipe-to-own-gzip-commits-cut](pipe-to-own-gzip-commits-cut.md) | A stage that wrote through its own pipe was excused before `\| head` |
| [plan-ignores-what-a-task-needs](plan-ignores-what-a-task-needs.md) | `plan` gave every slot to tasks that needed a whole worker |
| [plan-promises-sharer-of-stopped-campaign](plan-promises-sharer-of-stopped-campaign.md) | `plan` promised an end to the sharer of a held campaign |
| [plan-promises-what-cannot-run](plan-promises-what-cannot-run.md) | `plan` promised a deadline to a campaign that could not run |
| [pool-cut-off-from-one-node-never-ends](pool-cut-off-from-one-node-never-ends.md) | A small pool that missed one storage node never ended its campaign |
| [pycache-prefix-fails-stage](pycache-prefix-fails-stage.md) | Python before `\| head` failed if its cache lay in the working folder |
| [python-pipeline-commits-cut](python-pipeline-commits-cut.md) | A Python pipeline commits though its first program has failed |
| [python-set-ends-strictness](python-set-ends-strictness.md) | Python's `set()` in a script let a sourced `set +e` hold |
| [queued-behind-paused-has-no-alarm](queued-behind-paused-has-no-alarm.md) | A campaign that was queued behind a paused one had no alarm |
| [quorum-alert-ends-after-a-day](quorum-alert-ends-after-a-day.md) | With two clusters in one Prometheus, `CarouselQuorumLost` ended after a day without a leader |
| [raw-step-gets-shared-file-twice](raw-step-gets-shared-file-twice.md) | A `with_raw` step got a file twice if it was both a raw file and a shared one |
| [raw-step-is-held-before-parents-later-sweep](raw-step-is-held-before-parents-later-sweep.md) | A `with_raw` step was `held` while a task of it followed the parent's later sweep |
| [read-only-disk-strikes-good-copies](read-only-disk-strikes-good-copies.md) | On a disk that had turned read-only, `audit` struck out every sound large copy |
| [read-write-output-before-head-commits-empty](read-write-output-before-head-commits-empty.md) | A stage was excused for an output that it had open for reading too |
| [readded-file-is-read-from-retired-copy](readded-file-is-read-from-retired-copy.md) | A file that was listed anew in one library kept only its stale place in another |
| [reader-writes-to-inherited-output](reader-writes-to-inherited-output.md) | `exec 3>{output}/a; yes \| prog` failed, and a stage that wrote to another inherited file was excused |
| [readers-large-json-deposes-the-leader](readers-large-json-deposes-the-leader.md) | A reader's large JSON body cost the leader its term |
| [readers-plans-block-every-submit](readers-plans-block-every-submit.md) | A reader's plans held up every submission and delivery |
| [readers-upload-stalls-the-leader](readers-upload-stalls-the-leader.md) | An upload with very many row groups stalled the leader |
| [real-site-keeps-the-time-scale](real-site-keeps-the-time-scale.md) | A real tape site kept the simulated library's clock, 100 times too fast |
| [redirect-reads-another-file-for-percent-name](redirect-reads-another-file-for-percent-name.md) | Behind an XRootD redirector, a name with `%` was read from another file |
| [redirections-take-ten-times-the-cpu](redirections-take-ten-times-the-cpu.md) | A loop of redirections took over ten times the CPU of 0.4.0 |
| [redo-deletes-kept-intermediate](redo-deletes-kept-intermediate.md) | A redo deleted an intermediate output that was being kept, before it had a successor |
| [redo-of-shared-file-remakes-no-inputs](redo-of-shared-file-remakes-no-inputs.md) | A redo of `NAME.shared` superseded the step's outputs, and did not remake their removed inputs |
| [redo-of-step-answers-before-claims](redo-of-step-answers-before-claims.md) | A redo of a `with_raw` step was answered before its tasks had claims |
| [redo-single-input-step-claims-late](redo-single-input-step-claims-late.md) | Just after a failover, a step with one input a task got its claims late too |
| [redo-splits-a-group](redo-splits-a-group.md) | After a redo or a retry, one group had two tasks, each with a part of the sum |
| [redo-step-claims-late](redo-step-claims-late.md) | After a redo of its parent, a `with_raw` step had no claims until the next plan |
| [refused-cancel-leaks-pins](refused-cancel-leaks-pins.md) | A file whose cancel was refused with 400 or 409 was pinned when it came, and never released |
| [refused-cancel-stops-all-reads-unnamed](refused-cancel-stops-all-reads-unnamed.md) | Requests that a site would neither serve nor cancel stopped all reads, and no alarm said so |
| [refused-probe-behind-redirector-stops-all-reads](refused-probe-behind-redirector-stops-all-reads.md) | Behind a redirector, nothing was staged if the server refused to cancel an unknown request |
| [refused-recall-stalls-delivery](refused-recall-stalls-delivery.md) | A site that refused to recall a file stalled its delivery for good |
| [refused-releases-hide-second-copies](refused-releases-hide-second-copies.md) | Files waited at a library that refused releases, though another had them |
| [rehearse-calls-a-long-fault-stuck](rehearse-calls-a-long-fault-stuck.md) | `rehearse` called a run stuck while its own fault lasted |
| [rehearse-drops-deadlines](rehearse-drops-deadlines.md) | `rehearse` left a scenario's deadlines out |
| [relisted-second-copy-erases-first](relisted-second-copy-erases-first.md) | The second copy's own listing erased the first copy |
| [removal-waits-in-leader-for-witnesses](removal-waits-in-leader-for-witnesses.md) | A removal waited for the log, and went out after `collect` had spared its files |
| [removed-database-leaks-every-large-output](removed-database-leaks-every-large-output.md) | Large outputs whose rows were gone were never used, counted or removed |
| [removed-member-keeps-the-endpoint](removed-member-keeps-the-endpoint.md) | An owner who had left a group still wrote to that group's endpoint |
| [renamed-dataset-loses-archived-output](renamed-dataset-loses-archived-output.md) | Outputs on tape were called lost after their dataset was renamed |
| [renew-with-a-named-token-exits-0](renew-with-a-named-token-exits-0.md) | `renew` in a bundle exited with 0, and overwrote the bundle's token |
| [renumbered-descriptor-before-head-commits-cut](renumbered-descriptor-before-head-commits-cut.md) | A stage was excused though its program wrote to an inherited file under another number |
| [repair-never-tries-the-neighbour](repair-never-tries-the-neighbour.md) | A repair gave its order to the same failing node for ever, and outputs stayed on one disk |
| [repairs-fill-the-disk-and-node-cannot-start](repairs-fill-the-disk-and-node-cannot-start.md) | Repairs took a disk's last block, after which its node could neither start nor delete |
| [repeat-after-retire-hides-the-campaign](repeat-after-retire-hides-the-campaign.md) | After `inventory retire`, a repeat did not say that the campaign exists |
| [repeat-claims-same-content-for-other-skipped-inputs](repeat-claims-same-content-for-other-skipped-inputs.md) | A list with other unknown inputs passed for a repeat |
| [repeated-delete-reports-zeros](repeated-delete-reports-zeros.md) | A delete whose first answer was lost reported that it had deleted nothing |
| [repeated-retry-denies-or-acts-twice](repeated-retry-denies-or-acts-twice.md) | The second try of a `retry` said that nothing had changed, and the third acted again |
| [replaced-folder-is-never-filled-again](replaced-folder-is-never-filled-again.md) | A campaign was `done` though its replaced folder had one output of six |
| [replaced-folder-lists-files-it-never-had](replaced-folder-lists-files-it-never-had.md) | A new disk's manifests listed files that had gone to the old one, and the nodes dropped them |
| [replaced-folder-parent-drops-last-copies](replaced-folder-parent-drops-last-copies.md) | A parent dropped its last copies after its step had found their folder replaced |
| [replaced-folder-strands-routed-files](replaced-folder-strands-routed-files.md) | Superseded files at a route could not be collected once the main folder was replaced |
| [replaced-folder-wedges-collect](replaced-folder-wedges-collect.md) | `collect` and the cursor stalled after a folder was replaced |
| [request-stays-queued-after-workers-come](request-stays-queued-after-workers-come.md) | A request that came before its workers stayed queued |
| [request-waits-for-stalled-production](request-waits-for-stalled-production.md) | A request waits for a stalled production though the buffer has room |
| [request-waits-for-the-whole-cartridge](request-waits-for-the-whole-cartridge.md) | A request waited for the end of a production's visit |
| [requests-take-every-seat](requests-take-every-seat.md) | Requests for a held cartridge took all 200 seats |
| [rerun-stage-recalls-released-files](rerun-stage-recalls-released-files.md) | A `stage_command` that was run again recalled files that had been released |
| [reserve-is-written-through-a-link](reserve-is-written-through-a-link.md) | A link in the place of a folder's reserve made a node append to another file |
| [rest-500-for-one-file-holds-neighbours](rest-500-for-one-file-holds-neighbours.md) | One file that broke a stage held its neighbours |
| [restart-behind-redirector-repeats-release](restart-behind-redirector-repeats-release.md) | After an outage behind a redirector, a release was sent twice again |
| [restarted-gateway-adopts-stale-copy](restarted-gateway-adopts-stale-copy.md) | A restarted gateway took over a copy from before a correction |
| [restore-before-nodes-are-up-forgets-redo](restore-before-nodes-are-up-forgets-redo.md) | A restore before the storage nodes were up held no campaign for a forgotten redo |
| [restore-believes-a-rolled-back-witness](restore-believes-a-rolled-back-witness.md) | A restore believed a rolled-back witness, and held nothing for a forgotten redo |
| [restore-beside-stopped-witnesses-is-dropped](restore-beside-stopped-witnesses-is-dropped.md) | A restore that was made while all was down was dropped if its coordinator started 5 s late |
| [restore-deletes-outputs-that-were-saved](restore-deletes-outputs-that-were-saved.md) | Seconds after a restore, outputs that their owner had saved were removed as intermediate |
| [restore-is-dropped-by-plain-up](restore-is-dropped-by-plain-up.md) | A restore was dropped in silence if its coordinator started half a second late |
| [restore-is-refused-right-after-its-cure](restore-is-refused-right-after-its-cure.md) | `restore` was refused again right after its witnesses had been started |
| [restore-repeats-alarm-under-new-id](restore-repeats-alarm-under-new-id.md) | A restore repeats an alarm under a new id |
| [restore-takes-written-for-on-tape](restore-takes-written-for-on-tape.md) | After a restore, outputs that were only written passed for archived |
| [resubmit-after-upgrade-is-refused](resubmit-after-upgrade-is-refused.md) | A repeat of a 0.4.0 campaign with `files` was refused after the upgrade |
| [resume-step-claims-late](resume-step-claims-late.md) | After `resume` of a suspended parent, its step got its claims a plan later |
| [retired-witness-bars-the-restart](retired-witness-bars-the-restart.md) | A witness that the next start needed was called `drained` |
| [retries-all-on-one-host](retries-all-on-one-host.md) | A campaign's last tasks spend all their retries on a host that has just broken |
| [retry-after-date-is-ignored](retry-after-date-is-ignored.md) | `Retry-After` as a date was ignored |
| [retry-after-lost-answer-runs-twice](retry-after-lost-answer-runs-twice.md) | One `retry` was carried out twice after a lost answer |
| [retry-dissolves-a-full-group](retry-dissolves-a-full-group.md) | A `retry` superseded a good merge, for a join that could not fit |
| [retry-passes-group-campaigns](retry-passes-group-campaigns.md) | `retry` brought ended campaigns back past a group's `--campaigns` |
| [retry-supersedes-cancelled-steps-delivery](retry-supersedes-cancelled-steps-delivery.md) | A `retry` superseded a cancelled step's delivered output, which nothing could make again |
| [retry-supersedes-what-cannot-be-remade](retry-supersedes-what-cannot-be-remade.md) | A `retry` superseded a good sum that could never be made again |
| [retry-waits-beside-idle-hosts](retry-waits-beside-idle-hosts.md) | After two setbacks a task waited for a busy host, beside idle ones |
| [return-to-a-redirector-is-unseen](return-to-a-redirector-is-unseen.md) | After a redirect, the gateway cannot always tell whether a server got a release |
| [rolled-back-rack-loses-accepted-changes](rolled-back-rack-loses-accepted-changes.md) | A rack came back on old disks, and accepted changes were lost |
| [rolled-back-rack-passes-the-cap](rolled-back-rack-passes-the-cap.md) | After a restore, a rack on old disks could be given an absent node's share |
| [root-agent-aborts-and-never-delivers](root-agent-aborts-and-never-delivers.md) | The agent for `root://` aborted every few hundred calls |
| [root-segfault-commits](root-segfault-commits.md) | A ROOT macro that crashes at ROOT's prompt commits half its output |
| [rotten-sent-file-stalls-unseen](rotten-sent-file-stalls-unseen.md) | A rotten sent file stopped its campaign, and nothing said so |
| [route-to-own-folder-never-delivers](route-to-own-folder-never-delivers.md) | A route to the destination's own folder stopped all delivery, with no alarm |
| [s3-bad-object-stops-the-library](s3-bad-object-stops-the-library.md) | One broken S3 object stopped the whole library |
| [s3-outage-is-put-down-to-files](s3-outage-is-put-down-to-files.md) | A front that answered 4xx for a whole S3 store got its files held |
| [s3-rate-limit-stops-all-reads](s3-rate-limit-stops-all-reads.md) | A store's rate limit stopped all reads |
| [s3-scan-ends-at-first-page](s3-scan-ends-at-first-page.md) | `scan` ended where a store dropped its continuation token |
| [s3-scan-takes-snapshots](s3-scan-takes-snapshots.md) | A scan of a bucket added its snapshots as further files |
| [s3-signed-for-wrong-region](s3-signed-for-wrong-region.md) | Downloads were signed for the wrong region |
| [salvage-takes-nothing-from-cut-database](salvage-takes-nothing-from-cut-database.md) | A database that lacked its last page, or a bit of its header, gave up no output at all |
| [same-mirror-listing-changes-entry-twice](same-mirror-listing-changes-entry-twice.md) | A mirror's listing with two copies changed an entry again when it was repeated |
| [same-redo-leaves-cancelled-tasks](same-redo-leaves-cancelled-tasks.md) | The same redo did not take up a cancelled one that was to remake inputs |
| [sample-retries-temporary-code-for-ever](sample-retries-temporary-code-for-ever.md) | A sample with a temporary exit code never ended |
| [scan-adds-growing-file-twice-behind-link](scan-adds-growing-file-twice-behind-link.md) | A scan added a growing file both under its name and through a link |
| [scan-adds-links-twice-if-stat-is-refused](scan-adds-links-twice-if-stat-is-refused.md) | A scan added files under two names if XRootD refused to describe them |
| [scan-after-lost-answer-hides-changes](scan-after-lost-answer-hides-changes.md) | A scan whose answer was lost reported no new and no changed file |
| [scan-drops-copy-of-second-copy](scan-drops-copy-of-second-copy.md) | `scan` dropped the first copy of a file that was known only by its second |
| [scan-fails-where-the-manual-runs-it](scan-fails-where-the-manual-runs-it.md) | The manual ran `scan` with a bundle that lacks its token |
| [scan-ignores-files-of-removed-library](scan-ignores-files-of-removed-library.md) | A scan recorded no copy of a file whose library had been removed |
| [scan-is-silent-on-empty-folders](scan-is-silent-on-empty-folders.md) | `scan` said nothing of empty folders |
| [scan-lists-another-xrootd-folder](scan-lists-another-xrootd-folder.md) | `scan` listed the files of `q` under `q?x` |
| [scan-skips-dead-folder-with-exit-0](scan-skips-dead-folder-with-exit-0.md) | `scan` exited 0 without a folder on a dead mount |
| [scan-skips-failing-dav-folder-with-exit-0](scan-skips-failing-dav-folder-with-exit-0.md) | `scan` exited 0 without a WebDAV member that had the status 503 |
| [scan-stops-at-first-page](scan-stops-at-first-page.md) | `scan` took the first page of a bucket for all of it |
| [scan-takes-dark-current-for-a-link](scan-takes-dark-current-for-a-link.md) | A scan at XRootD took the folder `dark_current` for a link |
| [scan-takes-snapshots-and-links-twice](scan-takes-snapshots-and-links-twice.md) | `scan` took snapshots and links for further files |
| [scan-with-debians-xrdfs-leaves-sound-files-out](scan-with-debians-xrdfs-leaves-sound-files-out.md) | With Debian 12's `xrdfs`, a scan left out sound files as possible links |
| [scattered-requests-clog-linked-campaigns](scattered-requests-clog-linked-campaigns.md) | Scattered requests clog campaigns whose tasks link the same files |
| [scratch-full-between-two-looks](scratch-full-between-two-looks.md) | The scratch was full only between two looks |
| [scratch-too-long-for-sockets](scratch-too-long-for-sockets.md) | `TMPDIR` was too long for a socket in a batch job's scratch |
| [scrub-never-returns-to-old-outputs](scrub-never-returns-to-old-outputs.md) | While a node took in over 50 MB/s, its scrub never came back to old outputs |
| [second-collect-takes-last-version](second-collect-takes-last-version.md) | A repeated `collect` took the last versions that the first had spared |
| [second-copies-erase-a-first-copy](second-copies-erase-a-first-copy.md) | Two sites that mirror each other lost first copies |
| [second-library-is-ignored](second-library-is-ignored.md) | `second_library` was ignored without `second_cartridge` |
| [second-map-runs-old-globals](second-map-runs-old-globals.md) | Reading a map's results froze the globals of the caller's classes |
| [second-recopy-supersedes-the-step](second-recopy-supersedes-the-step.md) | Taking up a cancelled redo of `NAME.shared` superseded every good output of the step |
| [second-renewal-stops-nodes](second-renewal-stops-nodes.md) | A second renewal gave only what was left of the first one's overlap |
| [sent-file-is-dropped-within-its-day](sent-file-is-dropped-within-its-day.md) | A sent file was dropped within its day |
| [sent-file-revives-old-script](sent-file-revives-old-script.md) | After `amend --send`, a step's redo remade inputs with a script that had been replaced |
| [sent-files-fill-every-coordinator](sent-files-fill-every-coordinator.md) | One owner's sent files filled every coordinator's disk, for good |
| [sent-module-loses-to-standard-one](sent-module-loses-to-standard-one.md) | A sent module lost to a standard one of its name |
| [share-that-a-delivery-finds-dead-costs-last-copies](share-that-a-delivery-finds-dead-costs-last-copies.md) | A share that died in mid-campaign never got its earlier outputs again |
| [shared-redo-is-left-half-done](shared-redo-is-left-half-done.md) | A redo of a step's shared files stayed half done if its leader and its caller both went |
| [simulate-calls-slow-retries-stuck](simulate-calls-slow-retries-stuck.md) | `simulate` called a week of retries stuck |
| [single-input-task-never-overtakes](single-input-task-never-overtakes.md) | A small campaign's task with one input waited for the sweep, while its others overtook |
| [single-serves-a-rolled-back-machine](single-serves-a-rolled-back-machine.md) | A single coordinator served the old catalog of a rolled-back machine |
| [slow-removal-never-ends](slow-removal-never-ends.md) | A `collect` never ends at a very slow store |
| [slow-store-refuses-delete](slow-store-refuses-delete.md) | A slow store made a sound delete fail |
| [small-campaigns-finish-ignores-cores](small-campaigns-finish-ignores-cores.md) | A request's finish ignored its cores |
| [snakemake-example-fails-whole-batches](snakemake-example-fails-whole-batches.md) | The Snakemake example failed a whole batch for one file's name |
| [sound-library-rests-ever-longer](sound-library-rests-ever-longer.md) | A library stayed out twice as long after each stall, though it gave files in between |
| [sourced-file-calls-scripts-helper](sourced-file-calls-scripts-helper.md) | A sourced `set +e` held if the file called a function of the script, or beside Python's `set()` |
| [sourced-file-ends-strict-mode](sourced-file-ends-strict-mode.md) | A sourced file's `set +e` let every later failure of a script pass |
| [sourced-file-goes-on-after-error](sourced-file-goes-on-after-error.md) | A script goes on after an error in arithmetic under `source` or `eval` |
| [sourced-function-ends-strictness](sourced-function-ends-strictness.md) | A sourced function's `set +e` held in three further ways |
| [sourced-function-goes-on-after-error](sourced-function-goes-on-after-error.md) | A sourced function went on after a failure, once a set-up file had said `set +e` |
| [space-in-name-at-redirector](space-in-name-at-redirector.md) | At an XRootD manager, a file with a space in its name was never delivered |
| [sqlite-before-head-commits-cut](sqlite-before-head-commits-cut.md) | A stage was excused for an SQLite output that it had changed |
| [staged-files-take-the-last-inode](staged-files-take-the-last-inode.md) | Staged files took every inode, so no output could be stored and none of them was released |
| [stale-scratch-copy-passes-for-corrected](stale-scratch-copy-passes-for-corrected.md) | The HPSS script served a copy from before a correction |
| [stalled-productions-fill-the-buffer](stalled-productions-fill-the-buffer.md) | Productions that stalled one after another filled the buffer |
| [status-fails-during-assign](status-fails-during-assign.md) | `status` failed just after a queued campaign was assigned to nobody |
| [steering-ends-pause-between-retries](steering-ends-pause-between-retries.md) | An `amend` that mended nothing ended the pause between retries |
| [step-behind-paused-parent-has-no-alarm](step-behind-paused-parent-has-no-alarm.md) | A step behind a paused parent had no alarm |
| [step-ends-wait-before-its-deliveries](step-ends-wait-before-its-deliveries.md) | A parent's held task ended `wait` before its step's deliveries |
| [step-is-held-before-parents-later-sweep](step-is-held-before-parents-later-sweep.md) | A step was `held` while its parent had a later sweep to come |
| [step-on-sample-never-ends](step-on-sample-never-ends.md) | A step that read a step's sample never ended after a redo |
| [step-remainder-lists-sound-outputs](step-remainder-lists-sound-outputs.md) | A step's remainder listed tasks whose outputs were not lost |
| [step-stays-abandoned-after-file-returns](step-stays-abandoned-after-file-returns.md) | A `with_raw` step's task stayed abandoned after its retired file had come back |
| [stop-and-cont-pass-for-a-freeze](stop-and-cont-pass-for-a-freeze.md) | A plain suspension now and then handed back a sound pipeline |
| [stop-overwrites-the-folder-put-back](stop-overwrites-the-folder-put-back.md) | A stopping coordinator overwrote the current log that had been put back |
| [stopped-worker-passes-for-long-tasks](stopped-worker-passes-for-long-tasks.md) | When the last worker was stopped, the alarm blamed its tasks |
| [storage-node-ends-in-silence](storage-node-ends-in-silence.md) | A storage node ended with no line in its log, and another was written off though nothing had struck it |
| [storm-failed-recall-stalls-on-tape](storm-failed-recall-stalls-on-tape.md) | A recall that failed with no words left an output waiting, with no alarm |
| [stuck-library-keeps-files-with-second-copies](stuck-library-keeps-files-with-second-copies.md) | Files waited at a library that gave none, though another had them |
| [submit-after-lost-answer-says-refused](submit-after-lost-answer-says-refused.md) | A `submit` or a `redo` was refused on its own next try, though it had acted |
| [submit-confirms-a-guess-at-env](submit-confirms-a-guess-at-env.md) | A submission told whether a guess at another's hidden `env` was right |
| [suite-fails-by-ports-and-page](suite-fails-by-ports-and-page.md) | The suite failed now and then, for ports and for a cell of the page |
| [supplier-stays-in-old-pool](supplier-stays-in-old-pool.md) | `amend STEP --pools` did not reach `STEP.shared` |
| [suspend-lets-one-stuck-cartridge-stop-all-reads](suspend-lets-one-stuck-cartridge-stop-all-reads.md) | After a `suspend`, one stuck cartridge could take all of `staged_bytes` |
| [suspended-pilot-commits-cut-output](suspended-pilot-commits-cut-output.md) | A pilot that was suspended and resumed committed a cut output |
| [suspended-step-loses-retried-output](suspended-step-loses-retried-output.md) | A suspended `with_raw` step lost the output of a task that was retried meanwhile |
| [suspended-sum-is-split](suspended-sum-is-split.md) | A sum that was suspended during a redo came back as two tasks |
| [suspension-uses-up-the-time-limit](suspension-uses-up-the-time-limit.md) | A suspension used up a task's time limit |
| [tape-outage-stops-parents-commits](tape-outage-stops-parents-commits.md) | While the tape service was down, one `retry` stopped all of a parent's commits |
| [task-waits-while-another-pool-idles](task-waits-while-another-pool-idles.md) | A task waited behind a long one while another pool was idle |
| [tcsh-pipeline-commits-cut](tcsh-pipeline-commits-cut.md) | A failed stage in a tcsh script commits |
| [tee-before-head-commits-half](tee-before-head-commits-half.md) | `reco \| tee out \| head` committed a file that was cut off |
| [temporary-code-keeps-task-on-bad-host](temporary-code-keeps-task-on-bad-host.md) | A task that bad hosts end with a temporary code is slow to reach a good one |
| [temporary-file-of-a-survivor-fails-stage](temporary-file-of-a-survivor-fails-stage.md) | `paste <(... \| tac) \| head` failed now and then |
| [third-copy-listing-is-refused](third-copy-listing-is-refused.md) | A listing with a lone third copy was refused whole |
| [third-copy-replaces-the-second](third-copy-replaces-the-second.md) | A third copy's listing replaced the second copy |
| [timeout-that-runs-out-commits](timeout-that-runs-out-commits.md) | A `timeout` that ran out was excused, and so was a stage that ended itself |
| [tiny-staged-files-stop-dispatch](tiny-staged-files-stop-dispatch.md) | Staged files far smaller than a block made their nodes call themselves full, for good |
| [token-is-logged-with-a-bad-header](token-is-logged-with-a-bad-header.md) | A header that could not be parsed was logged, with its token |
| [total-row-becomes-a-file](total-row-becomes-a-file.md) | The total under a listing became a file |
| [tracing-cuts-pipe-writes](tracing-cuts-pipe-writes.md) | Tracing cut a write to a pipe short, and the output committed |
| [transfers-over-tls-hang-once](transfers-over-tls-hang-once.md) | A test of transfers over TLS hung once |
| [trial-ends-before-its-collect](trial-ends-before-its-collect.md) | A trial ended before its `collect` had |
| [trials-misread-right-answers](trials-misread-right-answers.md) | Four tests failed on answers that were right |
| [tstp-commits-untraced-cut-output](tstp-commits-untraced-cut-output.md) | An untraced command committed a cut output after a batch system's `TSTP` |
| [twin-fills-a-second-share](twin-fills-a-second-share.md) | A refused twin got its node's whole share whenever the node had no link |
| [twin-passes-for-a-move](twin-passes-for-a-move.md) | A second process under a cut-off node's name got its share |
| [two-bad-hosts-pass-task-by-idle-good-one](two-bad-hosts-pass-task-by-idle-good-one.md) | Two bad hosts passed a task to and fro while the good one was idle |
| [two-commands-get-one-revision](two-commands-get-one-revision.md) | One `amend` could give two commands the same revision |
| [two-gateways-share-one-hpss-draft](two-gateways-share-one-hpss-draft.md) | A paused gateway's `hsi` cut into the standby's copy, and an input that was half zeros committed |
| [two-lost-manifests-pass-for-one](two-lost-manifests-pass-for-one.md) | Two lost manifests in a row passed for one |
| [two-more-calls-are-cut](two-more-calls-are-cut.md) | Tracing still cut `pwritev2` to a pipe, and `recvmsg` with `MSG_WAITALL` |
| [unacknowledged-call-hangs](unacknowledged-call-hangs.md) | A call hung if it was sent on a connection that had died in silence |
| [unarchived-output-has-no-alarm](unarchived-output-has-no-alarm.md) | An output waited five days for tape with no alarm |
| [underscore-in-ifs-breaks-trap](underscore-in-ifs-breaks-trap.md) | After `IFS=_`, a script's `trap` failed with 127 |
| [unheard-restore-is-dropped](unheard-restore-is-dropped.md) | A restore that reached no witness was dropped if the other coordinators started first |
| [unread-file-lifts-group-outputs](unread-file-lifts-group-outputs.md) | Outputs that stayed for an unread file lifted a group's `--outputs` |
| [unreadable-input-stages-the-rest](unreadable-input-stages-the-rest.md) | A task with an unreadable input had all its other inputs staged |
| [unreadable-program-commits-cut-output](unreadable-program-commits-cut-output.md) | A program that the worker may not read committed a cut output after a TERM |
| [unseen-ends-commit](unseen-ends-commit.md) | A failed `zcat` passed under a parent that ignores CHLD, or after an earlier `>(head)` |
| [unshared-folder-takes-last-copies](unshared-folder-takes-last-copies.md) | With `drop`, outputs went to a folder on one node's own disk |
| [up-after-restore-stops-the-nodes-again](up-after-restore-stops-the-nodes-again.md) | `up` of some nodes waited 120 s for one that it had not started, and stopped them again |
| [up-on-full-disk-loses-a-node](up-on-full-disk-loses-a-node.md) | `up` on a full disk left a node running that `down` could not find |
| [up-waits-at-half-of-the-witnesses](up-waits-at-half-of-the-witnesses.md) | `up` waited for a leader with just half of the witnesses |
| [up-waits-for-former-witnesses](up-waits-for-former-witnesses.md) | `up c1` waited two minutes for former witnesses that did not run, and then stopped c1 |
| [upgrade-reopens-old-deliveries](upgrade-reopens-old-deliveries.md) | An upgrade reopened ended campaigns of a cluster that 0.3.0 had restored |
| [upgrade-shifts-shared-inputs](upgrade-shifts-shared-inputs.md) | After the upgrade, a running `with_raw` step got another file as `{input3}` |
| [upgraded-group-is-split](upgraded-group-is-split.md) | A group that 0.4.0 had formed was split by a retry, or stayed split through a redo |
| [upgraded-manifests-omit-standing-outputs](upgraded-manifests-omit-standing-outputs.md) | After an upgrade and a change of `path`, the manifests left out most standing outputs |
| [urgent-work-lets-bad-hosts-cancel-a-map](urgent-work-lets-bad-hosts-cancel-a-map.md) | Bad hosts got a sound map cancelled while urgent work kept the good host busy |
| [verify-stops-at-a-bad-sector](verify-stops-at-a-bad-sector.md) | `library verify` ended at the first read error, and named no cartridge |
| [wait-ends-as-a-stranger-frees-room](wait-ends-as-a-stranger-frees-room.md) | `wait` ended early, just as an unrelated campaign freed room |
| [wait-ends-as-the-destination-returns](wait-ends-as-the-destination-returns.md) | A healthy campaign was `held` for a moment as its destination returned |
| [wait-ends-before-deliveries-if-a-task-is-held](wait-ends-before-deliveries-if-a-task-is-held.md) | One held task ended `wait` before the deliveries |
| [wait-ends-before-half-read-tasks](wait-ends-before-half-read-tasks.md) | `wait` ended behind held tasks, though tasks with some of their inputs then ran |
| [wait-ends-before-owed-sequel](wait-ends-before-owed-sequel.md) | `wait` exited with 3 just before a new leader finished a redo of shared files |
| [wait-gets-500-for-a-new-campaign](wait-gets-500-for-a-new-campaign.md) | `wait` got a 500 just after a `submit` |
| [wait-gives-up-before-workers-return](wait-gives-up-before-workers-return.md) | After a restart, `wait` gave up on a failing campaign before its workers were back |
| [wait-gives-up-during-a-sound-probe](wait-gives-up-during-a-sound-probe.md) | `wait` gave up while a sound probe was running |
| [wait-hangs-behind-a-failing-redo](wait-hangs-behind-a-failing-redo.md) | `wait` hung behind a failing redo that it did not name |
| [wait-hangs-behind-failing-step](wait-hangs-behind-failing-step.md) | `wait` never ended for a parent whose step was failing |
| [wait-hangs-behind-held-tasks](wait-hangs-behind-held-tasks.md) | `wait` never ended once held tasks had stopped all reads |
| [wait-hangs-behind-refused-outputs](wait-hangs-behind-refused-outputs.md) | `wait` hung for the sharer of a campaign that refused outputs had stopped |
| [wait-hangs-beside-an-idle-production](wait-hangs-beside-an-idle-production.md) | `wait` hung on a paced parent, beside an unrelated idle production |
| [wait-hangs-beside-an-urgent-production](wait-hangs-beside-an-urgent-production.md) | `wait` for a bad release went on for as long as an urgent production |
| [wait-hangs-for-a-host-that-never-fails](wait-hangs-for-a-host-that-never-fails.md) | One host that handed probes back kept `wait` going for a bad release |
| [wait-hangs-on-a-busy-site](wait-hangs-on-a-busy-site.md) | `wait` went on behind held tasks, beside a barred sharer on a busy site |
| [wait-hangs-when-one-of-two-steps-fails](wait-hangs-when-one-of-two-steps-fails.md) | `wait` hung if one of two steps failed |
| [wait-hangs-when-parents-attempts-cannot-store](wait-hangs-when-parents-attempts-cannot-store.md) | `wait` hung while attempts waited for room that only the owner could free |
| [wait-hangs-when-step-bars-the-sharer](wait-hangs-when-step-bars-the-sharer.md) | `wait` never ended beside a sharer that a third campaign barred |
| [why-advises-yielding-for-a-healthy-chain](why-advises-yielding-for-a-healthy-chain.md) | `why` advised yielding, or more workers, to a request behind half-read tasks |
| [word-debug-ends-strictness](word-debug-ends-strictness.md) | The word DEBUG after a `trap` let a sourced `set +e` hold |
| [word-eval-keeps-functions-set-plus-e](word-eval-keeps-functions-set-plus-e.md) | The word eval in a comment let a sourced function's `set +e` hold |
| [worker-cut-off-from-a-rack-swallows-tasks](worker-cut-off-from-a-rack-swallows-tasks.md) | A worker that missed one of two racks got tasks that it could never store |
| [worker-tests-depend-on-timing](worker-tests-depend-on-timing.md) | Two checks of the worker failed now and then, with the worker right |
| [workerless-requests-take-the-last-room](workerless-requests-take-the-last-room.md) | Requests with no workers took the last room beside a stalled production |
| [wrapped-xrdfs-releases-twice](wrapped-xrdfs-releases-twice.md) | A release was sent twice if `xrdfs` was a script |
| [wrapper-before-head-commits-cut](wrapper-before-head-commits-cut.md) | A wrapper before `\| head` hid its child's cut file |
| [xrdfs-trusts-more-than-the-gateway](xrdfs-trusts-more-than-the-gateway.md) | `xrdfs` shows the gateway's token to hosts that the gateway would refuse |
| [xrootd-lost-release-is-repeated](xrootd-lost-release-is-repeated.md) | After a broken connection, XRootD got a release or a stage twice |
| [xrootd-redirect-takes-the-token](xrootd-redirect-takes-the-token.md) | Delivery by `root://` took the token wherever it was redirected |
| [xrootd-scan-drops-the-true-file](xrootd-scan-drops-the-true-file.md) | A scan at XRootD left out a file beside its link `latest.dat` |
| [xrootd-scan-follows-links](xrootd-scan-follows-links.md) | A scan at XRootD added a file again under each link to it |
| [xrootd-scan-invents-names](xrootd-scan-invents-names.md) | One name with `?` and `%` made a scan respell all others |
| [xrootd-scan-needs-the-root-door](xrootd-scan-needs-the-root-door.md) | A scan at XRootD added nothing while `root://` was out of reach |
| [xrootd-slow-take-up-leaks-unlisted-pins](xrootd-slow-take-up-leaks-unlisted-pins.md) | A `prepare` that XRootD began on late left pins that nothing listed |
| [xrootd-takes-no-file-of-authorities](xrootd-takes-no-file-of-authorities.md) | XRootD refused a proxy if `authorities` was a PEM file |

## Found in 0.5.0

| entry | about |
| --- | --- |
| [changed-input-stays-done](changed-input-stays-done.md) | An input changed after a task had read it, and everything stayed `done` |
| [handed-back-task-waits](handed-back-task-waits.md) | A task that a pilot handed back waited beside a free worker |
| [deliveries-ignore-revocation](deliveries-ignore-revocation.md) | Deliveries showed their token to a revoked server, and a long poll at XRootD failed |
| [delete-during-last-fsync-ends-node](delete-during-last-fsync-ends-node.md) | A delete during the last fsync of a recall ended the storage node |
| [dropped-status-commits-cut](dropped-status-commits-cut.md) | A dropped status, a caught crash or `\| head` committed a cut output |
| [late-removal-takes-last-version](late-removal-takes-last-version.md) | A removal that landed late took a task's last version |
| [in-place-archives-a-link](in-place-archives-a-link.md) | With `in_place`, `tar` committed a link in place of its input |
| [search-of-a-long-chain-never-ends](search-of-a-long-chain-never-ends.md) | A redo under a long reduction hung every leader |
| [planning-with-shared-file-costs-the-lead](planning-with-shared-file-costs-the-lead.md) | Twenty million tasks with a shared file deposed each leader |
| [many-readers-of-a-dataset-stop-all-commits](many-readers-of-a-dataset-stop-all-commits.md) | Requests for one dataset stopped all commits |
| [members-with-shared-file-depose-every-leader](members-with-shared-file-depose-every-leader.md) | Millions of members with a shared file deposed each leader |
| [wide-tasks-stop-all-commits](wide-tasks-stop-all-commits.md) | Tasks of a thousand members stopped all commits |
| [broken-hosts-stop-all-commits](broken-hosts-stop-all-commits.md) | Thousands of broken hosts stopped all commits |
| [busy-leader-blames-its-network](busy-leader-blames-its-network.md) | A busy leader blamed its network, and handed over |
| [long-chain-of-steps-deposes-every-leader](long-chain-of-steps-deposes-every-leader.md) | A chain of 600 steps deposed each leader |
| [collect-after-many-redos-stops-all-commits](collect-after-many-redos-stops-all-commits.md) | `collect` after 300 small redos stopped all commits |
| [defer-of-named-tasks-stops-all-commits](defer-of-named-tasks-stops-all-commits.md) | `defer` of six million named tasks stopped all commits |
| [delete-of-delivered-production-takes-hours](delete-of-delivered-production-takes-hours.md) | `outputs --delete` of a large delivered campaign took hours |
| [sick-crowd-is-sampled-in-one-step](sick-crowd-is-sampled-in-one-step.md) | One step sampled every request of a sick crowd |
| [collect-takes-result-with-no-successor](collect-takes-result-with-no-successor.md) | `collect` removed a step's last results, after a redo had renamed the parent's file |
| [part-of-a-group-passes-for-the-total](part-of-a-group-passes-for-the-total.md) | The sum of a part of a group was delivered as the total |
| [output-with-no-file-is-left-out](output-with-no-file-is-left-out.md) | An output with none of a step's files was left out in silence |
| [collect-trusts-the-nodes-copies](collect-trusts-the-nodes-copies.md) | `collect` removed a file whose successor was damaged at the destination |
| [rucio-dataset-closed-short](rucio-dataset-closed-short.md) | `register` closed a dataset that lacked tasks' files |
| [flawed-outputs-pass-for-good](flawed-outputs-pass-for-good.md) | Outdated and doubtful outputs were approved, delivered, summed and registered |
| [manifests-list-outputs-in-doubt](manifests-list-outputs-in-doubt.md) | A destination's manifests went on listing an output that was in doubt |
| [command-takes-another-owners-outputs](command-takes-another-owners-outputs.md) | One owner's command superseded another owner's outputs |
| [repeated-redo-of-a-reduction-amends](repeated-redo-of-a-reduction-amends.md) | A repeated redo of a reduction undid a later `amend` |
| [cancel-skips-ended-steps](cancel-skips-ended-steps.md) | `cancel` did nothing to a step that had ended |
| [commands-miss-the-rounds](commands-miss-the-rounds.md) | `resume` and `--missing-inputs` did not get through a reduction |
| [trials-rerun-has-no-review](trials-rerun-has-no-review.md) | A trial's `amend` was answered before its redo was reviewed, or had claims |
| [trial-passes-without-cancelled-tasks](trial-passes-without-cancelled-tasks.md) | A trial passed without the tasks of a cancelled rerun |
| [failed-trial-task-splits-a-group](failed-trial-task-splits-a-group.md) | One failed task of a trial cut its group in two |
| [trials-outputs-in-another-folder](trials-outputs-in-another-folder.md) | A late destination put a trial's outputs in another folder |
| [amended-file-in-a-sent-folder](amended-file-in-a-sent-folder.md) | `amend --send lib/scale.py` left the old code running |
| [status-derives-flaws-for-each-row](status-derives-flaws-for-each-row.md) | `status` during a large redo stopped all commits |
| [second-scan-ends-a-change](second-scan-ends-a-change.md) | A second scan made outdated outputs good again |
| [manifests-list-outdated-outputs](manifests-list-outdated-outputs.md) | A destination's manifests went on calling an output valid after it had become outdated |
| [correcting-a-shared-file-stops-commits](correcting-a-shared-file-stops-commits.md) | `inventory correct` of a file that millions of tasks share stopped all commits |
| [groups-gave-wrong-results](groups-gave-wrong-results.md) | Datasets, groups, inputs and patterns gave wrong results with exit 0 |
| [shared-input-writable-once](shared-input-writable-once.md) | A shared input was writable only for a worker's first task |
| [connections-judge-certificates-differently](connections-judge-certificates-differently.md) | Storage nodes showed the token to a revoked server, and judged certificates unlike the gateway |
| [map-ignores-changed-module](map-ignores-changed-module.md) | A mapped task ignores what the notebook has set in a module |
| [scan-at-manager-lists-one-data-server](scan-at-manager-lists-one-data-server.md) | A scan at an XRootD manager listed only one data server, and exited with 0 |
| [broken-host-is-still-believed](broken-host-is-still-believed.md) | A host that worked and then broke gets sound tasks held |
| [new-leader-holds-sound-task](new-leader-holds-sound-task.md) | After a failover, bad hosts get a sound task held |
| [lone-bad-host-commits-in-silence](lone-bad-host-commits-in-silence.md) | A bad host that was alone at the start committed cut outputs in silence |
| [restore-forgets-a-hold](restore-forgets-a-hold.md) | A restore freed the copies that a `collect` was holding |
| [checker-sees-rereads-under-load](checker-sees-rereads-under-load.md) | The checker reported second reads that never happened, on a loaded machine |
| [kept-mapping-sees-next-input](kept-mapping-sees-next-input.md) | A mapping that a function kept showed the next task's input |
| [srun-writes-to-the-archive](srun-writes-to-the-archive.md) | A program that a task started with `srun` overwrote an archived file |
| [waiting-task-commits-on-evicted-file](waiting-task-commits-on-evicted-file.md) | A task that changed runner while it waited committed on a stub's zeros |
| [rotten-private-copy-passes-on](rotten-private-copy-passes-on.md) | 19 of 40 tasks committed on a private copy that had rotted |
| [function-gets-edited-sent-file](function-gets-edited-sent-file.md) | A function's tasks got a sent file as an earlier task had edited it |
| [rot-that-was-found-is-pinned-again](rot-that-was-found-is-pinned-again.md) | In a plain folder with no checksums, rot that a node had found was pinned as the truth |
| [last-mirror-is-deleted-while-claimed](last-mirror-is-deleted-while-claimed.md) | With the original's node dead, the last mirror went once fewer than 8 tasks claimed its file |
| [full-node-drops-the-only-mirror](full-node-drops-the-only-mirror.md) | New reads pushed out the only copy within reach of a file that 70 tasks claimed |
| [mirrors-pass-the-buffers-limit](mirrors-pass-the-buffers-limit.md) | Mirrors took the buffers past `limit --buffer` while a node was away |
| [status-leaves-mirrors-out](status-leaves-mirrors-out.md) | `status` gave 5 MB while the buffers held 15 |
| [hung-mirror-stops-every-worker](hung-mirror-stops-every-worker.md) | All workers waited for a mirror on a disk that hung |
| [paused-node-of-mirrored-file-holds-all-slots](paused-node-of-mirrored-file-holds-all-slots.md) | Readers of a mirrored bundle kept all slots for 30 s when its node was paused |
| [failed-poll-leaves-files-online](failed-poll-leaves-files-online.md) | A poll that failed for 4 s left files online for good, outside the cap |
| [unmounted-node-releases-sound-files](unmounted-node-releases-sound-files.md) | One node lacked the site's mount, and sound, claimed files were released |
| [hard-link-releases-claimed-file](hard-link-releases-claimed-file.md) | A file was released under a task that read it by another name |
| [hung-release-keeps-other-files](hung-release-keeps-other-files.md) | One hung release kept the rest of its batch online for over five minutes |
| [hpss-takes-a-stale-leftover](hpss-takes-a-stale-leftover.md) | After one failed `hsi`, a task committed on a leftover copy of a rewritten file |
| [failed-recalls-fill-the-cap](failed-recalls-fill-the-cap.md) | Files that the site had lost filled the cap for six hours, and sound campaigns stopped |
| [late-file-passes-the-cap](late-file-passes-the-cap.md) | A file whose polls had failed passed the cap when it came after all |
| [two-file-systems-share-inodes](two-file-systems-share-inodes.md) | With two file systems under the root, files left the list and stayed online |
| [slow-release-drains-one-by-one](slow-release-drains-one-by-one.md) | A site that needed 35 s for any release got its files one in each call |
| [move-pushes-out-a-mirror-and-fails](move-pushes-out-a-mirror-and-fails.md) | A copy that moved pushed out a spare mirror, and then failed |
| [library-check-removes-claimed-file](library-check-removes-claimed-file.md) | `library check` removed a file from under its task |
| [hpss-reads-lost-nodes-files-again](hpss-reads-lost-nodes-files-again.md) | With hpss.sh, a lost node's files were fetched again, and replaced under their tasks |
| [library-reads-lost-nodes-files-again](library-reads-lost-nodes-files-again.md) | The simulated library read a lost node's files from tape, though they were online |
| [hpss-kill-leaves-a-file-online](hpss-kill-leaves-a-file-online.md) | A cancel between hpss.sh's last move and its note left the file online for good |
| [site-disk-released-by-many](site-disk-released-by-many.md) | The site's disk: a claimed file was released, and a stub passed for its file |
| [members-and-copies-outlive-changes](members-and-copies-outlive-changes.md) | Members and local copies outlived changes of the archive |
| [snakemake-deletes-local-file](snakemake-deletes-local-file.md) | Snakemake deleted a user's input |
| [snakemake-deletes-output-in-input-folder](snakemake-deletes-output-in-input-folder.md) | Snakemake deleted an output in a folder that a rule read |
| [snakemake-drops-side-outputs](snakemake-drops-side-outputs.md) | Snakemake left undeclared outputs in its own folder |
| [snakemake-resumed-checkpoint-is-empty](snakemake-resumed-checkpoint-is-empty.md) | A resumed workflow saw none of its checkpoint's files |
| [warm-cache-loses-files](warm-cache-loses-files.md) | Files in a kept cache passed for absent |
| [snakemake-hard-link-keeps-old-content](snakemake-hard-link-keeps-old-content.md) | A hard link made a copy from tape pass for the user's file |
| [snakemake-keeps-outputs-of-old-content](snakemake-keeps-outputs-of-old-content.md) | Snakemake kept the outputs of a file's old content |
| [snakemake-glob-sees-passing-copies](snakemake-glob-sees-passing-copies.md) | A Snakefile's glob saw copies from tape |
| [snakemake-copy-leaks-into-folder-input](snakemake-copy-leaks-into-folder-input.md) | A job that read a user's folder got another job's file from tape |
| [zarr2-reads-retired-chunk-as-zeros](zarr2-reads-retired-chunk-as-zeros.md) | Zarr 2 read a retired chunk as its fill value |
| [python-fetch-leaves-out-in-silence](python-fetch-leaves-out-in-silence.md) | `fetch`, `link` and `counters` left out outdated outputs in silence |
| [retire-outdates-sound-outputs](retire-outdates-sound-outputs.md) | Retiring a corrected file outdated the outputs of its new content |
| [cleared-cache-reads-as-zeros](cleared-cache-reads-as-zeros.md) | An emptied cache made Zarr read fill values |
| [retired-chunk-reads-as-zeros](retired-chunk-reads-as-zeros.md) | Zarr read a retired chunk as its fill value |
| [corrected-file-stops-cache](corrected-file-stops-cache.md) | One corrected file failed a kept cache's whole request |
| [forked-reader-hangs](forked-reader-hangs.md) | A forked process hung at its first file |
| [pool-leaves-caches-behind](pool-leaves-caches-behind.md) | Each process of a pool fetched all files, and left its cache |
| [double-star-fails-in-fsspec](double-star-fails-in-fsspec.md) | fsspec's `**/` was refused |
| [listing-mixes-folders-with-like-names](listing-mixes-folders-with-like-names.md) | A folder's listing had the files of one that looks the same |
| [indexed-tar-passes-for-folder](indexed-tar-passes-for-folder.md) | An indexed tar passed for a folder |
| [member-needs-tmpfile](member-needs-tmpfile.md) | A deflated member could not be fetched to FUSE |
| [xarray-ignores-decode-cf](xarray-ignores-decode-cf.md) | xarray ignored `decode_cf=False` |
| [map-with-several-files-a-task-ignores-list-order](map-with-several-files-a-task-ignores-list-order.md) | `map` sorted a list of files before it grouped them |
| [corrected-tar-keeps-old-index](corrected-tar-keeps-old-index.md) | A corrected tar of the same size kept its index |
| [unindexed-bundle-with-another-suffix](unindexed-bundle-with-another-suffix.md) | A pattern passed over an unindexed bundle with an odd suffix |
| [member-pattern-minds-accents](member-pattern-minds-accents.md) | A pattern missed members with macOS's accents |
| [member-gets-bundles-companion](member-gets-bundles-companion.md) | A member got the shared file beside its bundle |
| [one-bad-bundle-loses-whole-index](one-bad-bundle-loses-whole-index.md) | One bad bundle kept all others out of the index |
| [incremental-tar-gets-wrong-names](incremental-tar-gets-wrong-names.md) | Members of an incremental tar got wrong names |
| [zip-names-are-garbled](zip-names-are-garbled.md) | Names in a zip of Info-ZIP were garbled |
| [damaged-zip-loses-members](damaged-zip-loses-members.md) | A damaged zip was indexed with one of three members |
| [members-of-format-4-cannot-be-read](members-of-format-4-cannot-be-read.md) | Indexes and tasks of members from format 4 could not be read |
| [viewers-search-of-members-swells-the-leader](viewers-search-of-members-swells-the-leader.md) | A search of members swelled the leader |
| [search-of-members-fails-with-no-index](search-of-members-fails-with-no-index.md) | A search for all members failed with no index |
| [correct-ignores-a-rewrite-of-the-same-size](correct-ignores-a-rewrite-of-the-same-size.md) | `inventory correct` ignored a rewrite at the same size |
| [get-names-only-twenty-files](get-names-only-twenty-files.md) | `get` named only 20 of the files that failed |
| [folder-gains-a-file-unseen](folder-gains-a-file-unseen.md) | A redo left out a file that its folder had gained |
| [folder-table-drops-dataset](folder-table-drops-dataset.md) | A table of folders lost its column `dataset` |
| [closing-leases-drops-commit](closing-leases-drops-commit.md) | Closing the leases gave up on a commit after 30 s |
| [get-overwrites-the-archive](get-overwrites-the-archive.md) | `get` wrote into the archive |
| [get-keeps-corrected-content](get-keeps-corrected-content.md) | `get` and caches kept a file that was corrected back to its first size |
| [get-of-named-retired-file-exits-0](get-of-named-retired-file-exits-0.md) | `get` passed over a retired file that was named |
| [map-of-members-or-folders-ignores-list-order](map-of-members-or-folders-ignores-list-order.md) | `map` sorted a list of members or folders |
| [same-checksum-counts-as-changed](same-checksum-counts-as-changed.md) | A retired file that returned with its checksum outdated its outputs |
| [retire-turns-a-guess-into-a-place](retire-turns-a-guess-into-a-place.md) | Retiring a file turned its guessed place into a known one |
| [map-misses-changes](map-misses-changes.md) | `map` missed changes to a sent module |
| [mention-of-inputs-passes-for-reading](mention-of-inputs-passes-for-reading.md) | A mention of the other inputs passed for reading them |
| [usual-list-learns-from-cut-inputs](usual-list-learns-from-cut-inputs.md) | The usual list was learned from cut inputs |
| [learned-list-learns-faults](learned-list-learns-faults.md) | The learned list of failures let cut outputs commit, and held sound ones |
| [grep-that-matters-is-excused](grep-that-matters-is-excused.md) | The default `may_fail` excused a `grep` or a `cmp` whose failure mattered |
| [sed-before-head-cuts-its-file](sed-before-head-cuts-its-file.md) | `sed 'w FILE' \| head` committed a cut file |
| [named-input-is-not-read](named-input-is-not-read.md) | A task named two inputs, read one, and committed |
| [lost-write-to-kept-file-commits](lost-write-to-kept-file-commits.md) | A lost write to a file that stayed on another disk committed a wrong result |
| [changed-image-keeps-its-revision](changed-image-keeps-its-revision.md) | An image that was rebuilt at its path mixed two releases in one revision |
| [numbered-input-is-another-file](numbered-input-is-another-file.md) | A numbered input stood for another kind of file in some tasks |
| [stage-outlives-its-entry](stage-outlives-its-entry.md) | The site's disk: a stage took effect after its file had left the list |
| [second-testers-of-trials-and-keep-for](second-testers-of-trials-and-keep-for.md) | What new testers found in trials, Rucio, `map` and `keep_for` |
| [restore-steps-delete-kept-outputs](restore-steps-delete-kept-outputs.md) | The manual's steps after a restore deleted kept outputs |
| [explained-cure-deletes-kept-outputs](explained-cure-deletes-kept-outputs.md) | The printed cure of `outputs_spared` deleted kept outputs |
| [restore-steps-redo-with-the-bad-release](restore-steps-redo-with-the-bad-release.md) | After a restore, the redo ran the bad release |
| [explained-cure-accepts-withdrawn-outputs](explained-cure-accepts-withdrawn-outputs.md) | The printed cure of `redo_unfinished` called withdrawn outputs good |
| [restore-delivers-what-was-stopped](restore-delivers-what-was-stopped.md) | A restored cluster at once delivered what had been stopped |
| [held-requests-take-the-reserve](held-requests-take-the-reserve.md) | Three owners' held requests took a healthy production's reserve |
| [held-task-clogs-a-wide-lane](held-task-clogs-a-wide-lane.md) | One held task stopped a production and a newcomer, with the buffer a fifth full |
| [idle-lanes-stop-a-newcomer](idle-lanes-stop-a-newcomer.md) | Lanes for tasks that were far off or abandoned stopped a newcomer |
| [keep-for-lets-held-tasks-fill-the-buffer](keep-for-lets-held-tasks-fill-the-buffer.md) | With `keep_for = "started"`, a sick campaign came to hold the whole buffer |
| [waiting-request-stops-its-owners-others](waiting-request-stops-its-owners-others.md) | A request that waited for a database stopped its owner's other requests |
| [one-held-task-holds-a-request-for-good](one-held-task-holds-a-request-for-good.md) | One held task put a request on hold for another request's sake |
| [one-owners-held-requests-pass-their-limit](one-owners-held-requests-pass-their-limit.md) | One owner's held requests pinned 91% of the buffer, against a limit of 40% |
| [idle-files-trap-a-linked-campaign](idle-files-trap-a-linked-campaign.md) | A linked campaign read itself into a gridlock beside a paused one |
| [evicts-from-an-empty-buffer](evicts-from-an-empty-buffer.md) | `keep_for = "started"` evicted files from a buffer that was mostly free |
| [leader-spins-under-mount-rule](leader-spins-under-mount-rule.md) | The leader took a whole core while a visit waited for its age |
| [leader-replans-without-end](leader-replans-without-end.md) | The leader made one plan after another for a queued campaign |
| [request-cannot-interrupt-after-failover](request-cannot-interrupt-after-failover.md) | After a failover, no request could interrupt the old leader's reads |
| [new-leader-accepts-a-cap-that-stops-all](new-leader-accepts-a-cap-that-stops-all.md) | `carousel cap` accepted a cap in which running campaigns could not finish |
| [trial-that-does-not-fit-stops-others](trial-that-does-not-fit-stops-others.md) | A trial whose outputs did not fit filled the output area, and stopped all campaigns |
| [restore-approves-the-old-command](restore-approves-the-old-command.md) | A restore did not name a trial's lost `amend` |
| [token-create-takes-a-signed-in-name](token-create-takes-a-signed-in-name.md) | `token create` took the name of an expired sign-in |
| [renamed-account-keeps-its-old-role](renamed-account-keeps-its-old-role.md) | A renamed account kept its old role |
| [expired-sign-ins-cut-off-storage](expired-sign-ins-cut-off-storage.md) | Many expired sign-ins cut the storage nodes off |
| [revoked-sign-in-finishes-its-request](revoked-sign-in-finishes-its-request.md) | A revoked sign-in finished its request |
| [reason-forges-an-alarm](reason-forges-an-alarm.md) | A reason forged a line of `status` |
| [owners-hello-hangs-every-leader](owners-hello-hangs-every-leader.md) | One hello of an owner hung every leader |
| [get-ends-though-signed-in-again](get-ends-though-signed-in-again.md) | A `get` ended though its owner had signed in again |
| [readers-slow-downloads-stop-all-tasks](readers-slow-downloads-stop-all-tasks.md) | A reader's slow downloads stopped all tasks with large inputs |
| [killed-get-alarms-the-operators](killed-get-alarms-the-operators.md) | A killed `get` alarmed the operators, and a detoured one blamed the tape service |
| [restore-lifts-a-lowered-cap](restore-lifts-a-lowered-cap.md) | A restore undid a lowered cap |
| [passing-disk-errors-end-the-node](passing-disk-errors-end-the-node.md) | Passing disk errors ended a storage node |
| [damaged-row-passes-a-failover](damaged-row-passes-a-failover.md) | A lost row left an output with one copy, unseen |
| [register-revives-deleted-replicas](register-revives-deleted-replicas.md) | `register` entered again what Rucio had deleted, and one lost file stopped it |
| [registered-address-leads-nowhere](registered-address-leads-nowhere.md) | A file with `=`, `+` or a space was registered at a path that does not exist |
| [rucio-loses-replicas-at-a-former-place](rucio-loses-replicas-at-a-former-place.md) | `register` gave the replicas at a former place to the reaper |
| [fetch-overwrites-the-archive](fetch-overwrites-the-archive.md) | `outputs --fetch` overwrote the archive |
| [overwrite-removes-saved-last-version](overwrite-removes-saved-last-version.md) | `--fetch --overwrite` removed the only copy of a last version |
| [lease-commits-empty-output](lease-commits-empty-output.md) | A lease committed an output with no byte |
| [send-through-link-takes-another-file](send-through-link-takes-another-file.md) | `send` took another file through a linked folder |
| [second-header-in-other-case-swaps-columns](second-header-in-other-case-swaps-columns.md) | A second header in another case swapped columns |
| [hung-destination-ends-storage-nodes](hung-destination-ends-storage-nodes.md) | A hung destination ended every storage node |
| [renew-all-drops-the-sites-authority](renew-all-drops-the-sites-authority.md) | `renew all` dropped the site's own authority |
| [remainder-keeps-the-old-calibration](remainder-keeps-the-old-calibration.md) | A remainder kept the old calibration beside a new `shared`, and lost its table's columns |
| [remainder-of-a-redo-loses-its-columns](remainder-of-a-redo-loses-its-columns.md) | The remainder of a redo lost its task table's columns |
| [lanes-slow-healthy-campaigns](lanes-slow-healthy-campaigns.md) | The lanes slow healthy campaigns |
| [slow-production-gets-no-room-beside-pins](slow-production-gets-no-room-beside-pins.md) | A slow production gets no room beside many pins |
| [wide-order-outlasts-its-block](wide-order-outlasts-its-block.md) | A wide order outlasts the block that it was made for |
| [idle-simulation-wakes-for-mirrors](idle-simulation-wakes-for-mirrors.md) | An idle simulation woke for mirrors without end |
| [watchdog-blames-a-crowd](watchdog-blames-a-crowd.md) | The watchdog took a crowd for one long turn |
| [long-plan-splits-a-submit](long-plan-splits-a-submit.md) | Campaigns of one `submit` started apart, if their plan took over a minute |
| [cancel-after-result-spoils-a-reduction](cancel-after-result-spoils-a-reduction.md) | `cancel()` spoiled the result of a finished reduction |
| [open-finds-of-an-operator](open-finds-of-an-operator.md) | Four finds about drains, the cap and a moved leader (open) |
| [order-after-a-silence-freezes-the-node](order-after-a-silence-freezes-the-node.md) | An order after a silence froze the storage node |
| [subshell-failure-passes-as-an-answer](subshell-failure-passes-as-an-answer.md) | A subshell's own failure passed for `grep -q`'s answer |
| [remounted-destination-gets-no-turn](remounted-destination-gets-no-turn.md) | A destination got nothing after its hung mount was replaced |
| [fetch-of-a-redo-removes-other-tasks-files](fetch-of-a-redo-removes-other-tasks-files.md) | A redo's `--fetch --overwrite` removed other tasks' old files |
| [accept-all-passes-over-a-held-campaign](accept-all-passes-over-a-held-campaign.md) | `accept --all` passed over a held campaign, and exited with 0 |
| [miscalculated-sum-commits](miscalculated-sum-commits.md) | An output with a miscalculated SHA-256 committed, and could never be read |
| [request-ends-as-the-shutdown-times-out](request-ends-as-the-shutdown-times-out.md) | A request that ended as the shutdown timed out left a traceback |
| [doctored-recall-passes-for-a-hand-over](doctored-recall-passes-for-a-hand-over.md) | The checker's test failed now and then, with the judge right |
