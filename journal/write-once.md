# Each path at a destination is written once

## The problem

A redo replaced or removed files at paths that did not identify an output, while requests could land arbitrarily late. So ownership was
inferred, from content and from a folder's identity. The defences grew with each tester: leases and signed deletes, reservations, aborts,
turns between campaigns, names of mounts, reports of late writes. One class had 40 attributes. Twelve known issues remained, and four lost data.

An exhaustive model of one task, three attempts and late or repeated requests settled the contract:

| path | late requests | with a restore |
| --- | --- | --- |
| reused, with conditional deletes | loses a file in 7 steps | the same |
| by content hash | loses a file in 7 steps | the same |
| by attempt | holds | counts a collected file as delivered |
| by attempt, with tombstones | holds | holds (126,332 states) |

## Decisions

**The id.** An attempt's number is not enough: two restores that no witness hears can use the same epochs, and two clusters can share a
bucket. A random salt for each restore was the first plan. It needs a record, has none for old outputs, and misses a single coordinator that
is rolled back. The ledger already has the instant of each commit and its run time, as two doubles, so the id is the attempt and a hash of the
three. It needs no state, and a client works it out from the manifest's columns.

**A redo's own paths.** To refuse a redo whose template would clash would leave the owner of a bad release with no way forward. So such
outputs go under `redone/{output_id}/`, which also makes them collectable. The rule uses only facts that never change for a row.

**Who writes manifests.** The first plan had each node write one with each order. It saves a round trip, but names then arrive out of order,
and no cursor is safe. Numbers with no gaps, taken by conditional creates, need no listing, but fail on stores that ignore conditions. So the
leader has one manifest under way for each family and place, numbered by its own ids, with the checksum in the name. A manifest that lands
late was never acknowledged, so a later one says all that it does, or overrules it. The catalog keeps the last number, and a restore reads only
what follows. The gap between manifests grows from 0 to 5 s, unless the campaign has ended or is backed up, so small campaigns wait for nothing.

**Last event wins, and a tombstone is final.** Plain sets (delivered minus superseded) need no order, but could not let `resume` call an
output good again after a restore. A collected output that stands again is never delivered again, as a late removal could take it.

**Redos stay in the log's head.** The plan was to take them out. But a campaign with no destination has no other witness of a redo, and the
alternative is to hold all 10,000 campaigns after any restore. The manifests are a second witness, which outlasts every disk of the cluster.

**Reservations went too.** They kept two tasks with one plain path apart on stores that honour `If-None-Match` for a put and not for an upload
in parts. Such a store is now probed, and asked for another template.

**Wrong guess.** I took it that a store lists in order from a marker. rclone does neither, so the node sorts and filters.

## The bare mount point

A mark protected only the family that had recorded it. To remember marks for the whole site would cure the script that showed this, but would make
an outage of `rm -rf results` followed by a new campaign, and would miss a new folder beside the old on the same share. So the catalog
remembers *mount points*: a node reports the one under each folder that it opens, and marks no folder under a known one, or one in
`/etc/fstab`, while nothing is mounted there. For a place that only an earlier release has used, an empty folder is refused.

## Tests that asked for the old contract

Gone with the code: `test_leases.py`, `test_export_late_writes.py`, `test_export_revived_files.py`, `test_s3_refusals.py`,
`test_node_lapsed_orders.py`, `test_replacing_folders.py`, `test_delivery_late_answers.py`, `test_parcels.py`, `test_lookups.py`, and the tests
of replacing, sharing and folders' names in `test_folder.py`, `test_export_races.py`, `test_bucket_doubts.py` and `tests/cli`.

| they guarded against | now |
| --- | --- |
| a late write or removal takes a file that stands, or revives one | `test_collection.py`; the trials, where requests outlive their orders |
| a redo takes another output's file | `test_only_a_path_with_its_outputs_id_is_removed`; `test_folder.py`, behind a link |
| a part replaces a whole | `test_collection_in_steps.py` |
| a restore counts removed files, or calls moved ones lost | `test_recap.py` |

Model testers' scripts that gave `--replace-superseded`, or looked for a redo's file at the old path, were run again without the option, and reading the
manifests: `k04-redo-removes-file-behind-link`, `r10-restore-forgets-redo`, `redo-removes-other-campaigns-file`, `redo-removes-file-shared-meanwhile`,
`redo-file-replaces-its-sibling`, `paused-node-overwrites-fix` and `step-redo-overwritten-by-old-upload`. All hold, as does `r08-restore-calls-delivered-lost`
once it leaves the manifests out of its count. Four ask only that files be replaced, and have no meaning now: `replace-superseded-spares-wrong-files`,
`respelt-destination-keeps-bad-files`, `archived-object-holds-redo` and `redo-removes-anothers-files`.

## What the random walks found

`tests/trials/test_write_once.py` restores any earlier backup, and lands any request again. One seed of the first 100 failed: the catalog took in
`forgotten` and passed over a later `reinstated`, so the output counted as retracted, and its next redo told the manifests nothing. A lost answer to
`reinstated` did the same. Reading now follows each output's last event, and superseding clears the flag.

Five of the next 450 failed. In some, a sweep that fell due during a hold was never timed again, so nothing was delivered after `resume` until other news came.
The rest were [a late manifest](bugs/late-manifest.md), which intents have since cured.

## Cost

20,000 small files in 200 outputs, to a folder in memory, on a machine with a load of 50 to 65. Seconds, and CPU-seconds of the cluster without its worker:

| | runs |
| --- | --- |
| 0.3.0 | 6.3 (9.7), 8.8 (13.1), 8.9 (14.4), 7.5 (11.4), 11.2 (19.9), 10.6 (17.5) |
| with manifests | 11.0 (14.2), 10.5 (16.0), 12.0 (17.0) |
| and each folder made once for an order, and one base for the URLs | 9.5 (14.7), 8.1 (12.1), 9.1 (13.8) |

The last is within the noise of the first. `--link` took 1.6 s for those files, and `collect` 3.7 s. Each task takes one more byte, for its flags.
The source shrank by only about 100 lines, where 700 had been estimated: manifests, reading them
after a restore, `collect` and `--link` took far more than the 350 that were foreseen.

## On real processes

The checker's `backup` part keeps every check, once it resumes the held campaigns, which it never had. Its `productions` part keeps `steps`, `redone`, `delivers`
and `frees_outputs` under all its faults. But that run (seed 1, at a load of 50 and more) broke four other checks: `claims` 5,758 times, `no_rereads` 797,
`decisions_hold` 60 and `resumes` 6. The first three came from [a jump of the machine's date](a-jump-of-the-date.md).
