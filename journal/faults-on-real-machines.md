# Faults on real machines

## The problem

The checker's `lab` shares one kernel and one clock. On separate machines, no run that had partitions and
power cuts had been judged in full. All runs below were on 11 virtual machines over TLS, with seed 1 unless another
is named. From `dd81c01` on, each coordinator and storage node had one core. [The checker's manual](../checker/README.md#on-separate-machines)
has the schedule: 88 faults, and a copy of each disk.

## The runs

| revision | what happened | what changed |
| --- | --- | --- |
| `a41738e` | Faults came at fixed times, and twice one struck during a repair ([independent-check.md](independent-check.md)) | The schedule waits for each repair |
| `6fd7320` | Failed, and was stopped unjudged. After 70 faults, from about 45,000 commits, the one-core leader was drowned by manifests whose callers had left, and lost its lease again and again | Such work is dropped ([abandoned-requests.md](abandoned-requests.md)) |
| `dec9045` | Cut off after 28,000 commits, and never judged | |
| `dd81c01` | `complete` was broken once, by the checker. The other checks were kept | The checker's wipe |
| `dd81c01` again | All checks were kept | Fixes that came from the `lab` |
| `ff5cbb9` | Stopped after 16 partitions and 20,105 commits, because a review had led to a newer revision. No check was broken up to there | That review's fixes |
| `8c9c524` | One run of 37 minutes, from empty disks. All checks were kept, no output was lost, and no node logged a traceback | Cures for repeated attempts, from the `lab` |
| `27bdcc7` | A false start, never judged. The script added the inventory before a coordinator listened, so no load began, and ten waits for commits ran out | The script waits for a leader |
| `27bdcc7` again | Seed 3001: 35 minutes, from empty disks. All checks were kept, and no node logged a traceback | Barriers, after [a storage node hung](separate-machines.md#a-storage-node-that-hung) under 1,000 workers |
| `94529e1` | Seed 4001: 35 minutes, from empty disks. All checks were kept. A worker logged one traceback | |

| | `dd81c01`, first | `dd81c01`, second | `8c9c524` | `27bdcc7` | `94529e1` |
| --- | --- | --- | --- | --- | --- |
| campaigns; commits; staged copies | 246; 72,356; 50,302 | 209; 62,120; 42,437 | 239; 70,276; 47,619 | 228; 63,529; 43,653 | 209; 58,457; 40,854 |
| longest without a commit: one coordinator's fault | 2.9 s | 2.8 s | 3.1 s | 3.0 s | 3.0 s |
| a storage node away | 25.5 s, with no task that could do without it | 1.8 s | 7.1 s, with no task that could do without it | 1.3 s | 17.0 s, with no task that could do without it; otherwise 5.2 s |
| a worker away | 1.5 s | 2.0 s | 0.8 s | 1.0 s | 1.1 s |
| a storage node away, and the leader killed | 3.3 s | **5.9 s** | 4.3 s | 4.9 s | 3.7 s |
| longest repair | 17.7 s | 16.5 s | 17.9 s | 24.0 s | 22.6 s |
| peak buffer, of 12,000,000 bytes | 11,992,216 | 11,972,190 | 11,992,191 | 11,989,343 | 11,981,916 |
| slowest removal | 2.8 s | 2.9 s | 10.0 s; the next, 3.1 s | 10.1 s | 9.5 s |
| last copies that went while claimed: power cut; wipe; roll-back; write-off | 372; 18; 68; 36 | 447; 176; 59; 0 | 478; 82; 139; 0 | 334; 192; 53; 0 | 183; 77; 70; 8 |
| manifests: p99; timeouts outside coordinators' faults and outages | 0.19 s; none | 0.25 s; none | 0.30 s; none | 0.38 s; none | 0.45 s; none |

The 10.0 s removal spans a stale majority. The file's last claim ended as the coordinators were killed, and it
went as commits resumed. The judge subtracts only the 14 s that were noted as the outage, out of 24. The slowest on `27bdcc7`
and on `94529e1` each span one too.

## The checker's own failure

`strike` killed a worker and began to remove its scratch folder, in which a folder vanished under it. It crashed,
and never started the worker. The script went on to kill the tape service, and that repair's 180 s ran out with
"1 of 2 workers are linked". Once started, the worker was back in 4.1 s. The run was finished and judged as it
stood. The wipe now repeats until the folder is gone, and one repeat was played from empty disks, with the same
schedule, limits and seed.

## What the verdict does not show

- **A failover while a storage node is away stops new reads.** In the second run on `dd81c01` another coordinator
  led after 0.4 s, and the staged work was done after 4.9 s. Nothing then committed until the node returned, though 1,128
  tasks had no input on it. The manual said so, and
  `resumes` counts only staged work there. The node was away for 15 s; a longer absence was not tried. `8c9c524` did the
  same, with 576 such tasks: its 4.3 s are under 5 only because the node came back. So are the 4.9 s on `27bdcc7`, with 701,
  and the 3.7 s on `94529e1`, with 331.
- On `8c9c524`, nothing committed for 3.8 s while a storage node restarted, though 536 tasks had no input on it.
  None of them was staged, and a `submit` took 7.2 s. That is within the 10 s of `goes_on`; the cause was not traced.
- On `94529e1`, nothing committed for 5.2 s after a storage node was killed, though 504 tasks had no input on it, and 84
  were staged on the others. The leader was killed only afterwards. That too is within `goes_on`, and was not traced.
- The traceback on `94529e1` was asyncio's "Future exception was never retrieved". A worker's disk was full, and nothing
  read the error of one copy from its cache, in `worker/command.py`. The worker went on.
- Seven checks had nothing to judge, since only the `lab` plays their scenes: `losses_are_told`, `restores`,
  `spares_retries`, `holds_only_the_unreadable`, `waits_for_room`, `delays_only_the_linked` and `streams`.

## Wrong guesses

- The 180 s limit was sized for the minute that a wiped storage node had taken on `a41738e`. Such repairs now took
  10 to 24 s, at up to 71,000 outputs.
- Clocks that agreed at the start were taken to stay so. They drifted apart by up to 1.2 ms a minute, from 51 to
  87 ms over the first run, and the judge allows 100. They were set before the second, and ended within 43 ms.
  On other machines, set before the run on `8c9c524`, they ended 77 ms apart. Those of `27bdcc7` drifted 87 ms apart
  in the half hour of the false start. Their rates were then corrected with `adjtimex`, and they ended within 2 ms. Those of
  `94529e1`, corrected six minutes in, ended within 12 ms.
