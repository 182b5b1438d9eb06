# Checking the promises of 0.6.0 from outside

A model that wrote none of the code listed the promises of the brief and the manual, and judged them from a record of real clusters.
Its checker imports nothing of the product, shares no code with `checker/`, and is not in the repository.

**No output was lost or wrong, and the cap held.** One timed check failed once on an overloaded machine. One second read was seen with the site's disk as the buffer. Both are [below](#what-the-checker-reported).

## The method

Three coordinators, six storage nodes in three racks, two tape services and three workers ran as separate processes. The archive had about 960 small files, and the cap was 300 or 600 kB.
The record has the clients' calls and answers, each run's own account of its inputs, each change in the buffer folders, the nodes' output databases and the destinations.

| scene | runs | load and faults |
| --- | --- | --- |
| mixed | 4 | Requests, steps, redos, leases and deliveries, steered at random, beside the new features. Two overlapping streams of faults |
| site | 4 | The same, with a folder of stubs as the buffer. The tape service on duty is frozen while a stage blocks, and that stage's campaign is cancelled |
| leader | 2 | The same load as in `mixed`, once without the steering. Only the leader fails |
| keep | 3 | On three storage nodes, `get` fills the buffer with files of two campaigns that have no worker. One campaign then chooses `keep_for = "started"`. The leader fails twice |

The 13 runs were on 1481d5b2, ce4dfb70 and 960658f2. They had 19,874 commits and 18,599 staged copies.
The 137 faults were 46 kills, 26 cuts, 19 pauses, 17 frozen tape services, 11 stops, 10 empty disks, 7 old disks and one kill of etcd alone.

## The promises

| promise | evidence | cases |
| --- | --- | --- |
| 1. A claimed file stays | No last copy goes between the answer that gave the claim and the commit. See the second read below | 22,068 |
| 2. One committed output | No manifest shows another winner. The winner ran well, on the right bytes. Two racks have the output | 5,123; 15,017; 6,420 |
| 3. The cap | The sum of all buffer folders, at each change | 40,183 |
| 4. Unclaimed files go | The buffer is empty at the end | 13 |
| 5. Tape is unchanged | Checksums before and after | 13 |
| With no majority, nothing commits or goes | Commit times and deletes | 4 |
| A failover repeats no attempt or read | The runs' log, and the folders. Two gaps could be measured: 3.7 and 4.2 s | 30; 1,089 |
| Steps, redos, deliveries and notices agree with the manifests | | 1,476; 234; 2,645; 1,789 |
| `keep_for` | Only requests' files go, after the choice. Another campaign's claim keeps a file. An earlier leader's files go too | 533 evictions; 18; 3 |
| `get` | Each file or member has the right bytes, from the moment that it has its name | 1,055 |
| Members | Each is read once, and no task mixes bundles | 520 |
| Reductions | The result has each standing output once, also after a redo | 48 |
| Trials | Only the trial's tasks run before approval, and nothing is delivered. Their outputs count. An `amend` leaves no old output | 28 |
| `require` | No attempt that lost an event commits | 374 |
| The site's disk | The files online keep to the cap. No pinned file is released. Files that were online before stay, and no other does | 4,358; 2,156; 4 runs |
| A standby takes over from a frozen tape service | 16 of 17 times within 25 s, 12 of them with a stage blocked. The check excuses frozen commands and overlapping faults | 17 |
| Mirrors | Readers of a much-read file get the right bytes. The file had 44 further copies | 2,600 |
| Short tasks | Each has its own output and verdict, with 3 bad tasks among 240 | 6,266 |
| `carousel cap` | The cap lasts through failovers. From 5 s after the answer, no new copy passes it. A node with a fault gets longer | 117 commands |
| No sound task is held | In 34 campaigns, two hosts of three failed every task, with `retries = 1`. A fault of the sound host or a cut is excused | 4,742 tasks, 367 failures |

## The checker can fail

The last records were falsified in 72 ways, one at a time, and the checker caught all 72. Seven of its checks have no falsified case.

The scenes were also run on 81d249f5, which lacks two fixes. At first both passed there, so they were too weak:

| bug | why the first scene missed it | the sharper scene, on the old code |
| --- | --- | --- |
| [A stage outlives its entry](bugs/stage-outlives-its-entry.md) | Probably because the cancelled campaign shared its files, and the freeze did not wait for a blocked stage | The cancelled campaigns' files stay online |
| [A new leader evicts nothing that it finds](keep-for-started.md#after-a-failover) | Requests went on slowly in the last free room | 48 of 51 files stay |

## What the checker reported

- **A second read at the site's disk.** A file was released 0.2 s after a new campaign's claim on it was answered, and was recalled again. The release had probably started before the claim.
  That run did not record the pins. The check now takes the pin for the staged copy, and asks that no pinned file is released. **That is a weaker rule:** a file that is online and has no pin may be released despite a new claim.
- **A campaign that shares no file took 89 s,** against a limit of 30 s without faults. It advanced whenever tape did, and the machine's load was 250 on 32 cores. The limit is unchanged, and the other 104 cases met it.
- **Two copies after a failover looked like second reads.** They were copies of the much-read file, and their nodes dropped them as mirrors. The check now leaves mirrors out, and no longer lets a mirror excuse the delete of its original.
- A file with a wrong checksum in the inventory was released while claimed. The manual says so, and the check now allows that.

## Not checked

- Times, beyond those above: the machine's load was 160 to 270 throughout. So it is not known how many short tasks really ran in batches.
- Power cuts, TLS, restores, upgrades, sign-in, Rucio, several libraries, real tape, and locks across machines.
- `map`, fsspec, Snakemake, folders as inputs, zstash, files over 64 KiB, and `limit --keep-for`.
- The five minutes of promise 4 during a run, and a disk that is lost before repairs are over.
- In the mixed load, the claims of campaigns with `keep_for = "started"`, and any claim in the 6 s after a fault of the node's own disk.

## Again, after the other fixes

The whole check ran once more, with a fresh seed, on code that lacked only [the last change of the scheduler](the-labs-pause.md#the-stalls-cause-and-its-fix). It had 514 campaigns and 10,330 commits. 77 checks held, and yielding had no case.
One check broke, in 1 call of 176: a `get` of a file of 25.4 kB was refused, since no node's share was over 25 kB. The load had just limited the buffer to 150 kB, which leaves each of its six nodes that much.
So the refusal is true, and the check does not know of the limit. The check was not changed.

A second reader agreed with the rule about pins above. The pin is the staged copy, and its delete had taken effect before the claim was answered. The late release is in the known issues all the same.

## On the last code

A further seed had 714 campaigns and 14,456 commits. 75 checks held, among them all on data, and three broke. One scene's doctored records gave no verdict.

- **`status` failed with `IndexError`,** three times. In a crowd the forecaster keeps its look for a second or more, and that look lacked a cartridge that had just been added. New cartridges now end the look, and a test shows that. The check did not run again after this fix.
- Two calls were refused for a file larger than a node's share, as above.
- **One notice of 1,159 said `done` for a campaign that the record has as cancelled.** Both of its tasks had been abandoned. The cause was not traced.
