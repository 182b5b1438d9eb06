# Checking the promises from outside

## The problem

The simulator and the rehearsals were written with the code, and judge it by its own event logs.
Neither drops a packet or an unsynced write. So a second checker was written from the design and the
manual alone, by a model that had written none of the code and read source only to diagnose a
failure already recorded.

## What counts as evidence

| question | not used | used, and why |
| --- | --- | --- |
| Which file is this copy? | the name in the buffer folder | its bytes. Files carry their number and follow a recipe, so the watcher also knows a good copy from a torn one |
| Did a task run twice, and which run won? | the workers' journals | a nonce that the command draws, logs and mixes into its output |
| When did commits resume? | the time of the election | the longest gap between answers that showed a new commit. It needs no exact time for the fault, and is what a user feels |
| Was a deleted file claimed? | the order of the log | clocks, with 0.1 s of slack, and each request taking effect anywhere between its asking and its answer |

The last is weaker than the rehearsals' check by log position, and is kept because it is different.
Excuses are narrow, and were counted. In one run of storage faults, 221 of 4,289 copies went while
claimed: 45 in a power cut, 51 with a wiped or rolled-back disk, 125 after a write-off. In the lab's runs
with faults of coordinators only, none did.

## One machine or several

Separate machines could not be had at first, so the `lab` was built: a network namespace in which
packets are dropped by the sender's group id, and an ext4 image for each node, shut down without a
flush. It finds the leader and waits for repairs, which a schedule fixed in advance cannot. It looked
like a full substitute, and was not: the worst fault showed only on the real machines, because they
ran another Python. Both are kept.

## What it found

| finding | where | cause | fix |
| --- | --- | --- | --- |
| After a power cut, all three coordinators crashed at every start, with nothing in their logs | separate machines, on the second cut of all three | In Python 3.11.2, which Debian 12 ships, `mmap.find` reads a byte past the map. It shows only if the next page is unmapped. Every earlier run of the lab had used 3.11.7 | Stop the search a byte short. The same disks then resumed, with every commit |
| Files were deleted that a campaign just accepted would read | the test on one machine, once | A new leader that had not yet heard from its storage nodes called the campaign queued | It waits until it knows its nodes |
| Cutting off a follower repeated 17 finished attempts | lab, 72 workers | Their results sat in that follower's relay for 1.8 s, and they were taken for stragglers after 0.7 s. Other runs repeated one or two in the same way | No duplicate until 3.75 s past the usual run time |
| A leader with a full disk answered 500, so a client gave up a second before another led | both | `OSError` left the API's handlers | 503 |
| A worker whose date was two days behind exited | lab | Certificates began one day before `init` | They begin in 1970 |
| No commit for 5.1 s after the leader was muted | lab, on a starved machine | The lease took 3 of the 5 s, and every later step was slow | A lease of 2.6 s |

No run lost or changed a commit, passed the cap, or gave a wrong output.

One cost was left at first. While one of four storage nodes was out of reach, all commits soon
stopped, until its write-off: 21 to 71 s of silence in twelve tries. A paused worker stopped them
too, in two of four runs, for 31 and 35 s. The checker blamed the small buffer for both, and was
wrong about the worker: the other one was still barred after its full disk.
[absent-nodes.md](absent-nodes.md) has the causes and the cure.

## The failover on a starved machine

All six parts ran on each of three revisions, with the same schedule and seed. Other work shared the
32 cores.

| revision | what had changed | time in which some task waited for CPU, at worst | longest gap in a coordinator's fault | verdict |
| --- | --- | --- | --- | --- |
| `87485d6` | | 65% | 5.1 s | `resumes` broken once; all else kept |
| `43b9668` | the lease, from 3 to 2.6 s | 30% | 3.2 s | all kept |
| `70b5423` | a worker that only changes its link no longer counts as new | 40% | 3.0 s | all kept |

In the miss, counting from the fault, another coordinator led at 3.7 s, storage nodes and workers had
linked by 4.4 s, the first commit was proposed at 4.8 s, and a client saw it at 5.1 s. Nothing was
stuck: a status had taken 2.1 s just before the fault. The shorter lease explains only 0.4 s of the
gain. The rest came with a quieter machine, and the fix was not tried on one as starved.

## Widening the check

The manual's promises were listed again and set against the 16 checks and the faults played. Nothing
that an operator does on purpose was covered, nor five coordinators, nor the silences above, which
were only a figure. That gave two more parts, `five` and `upkeep`, and three more checks. This time no
source was read at all.

| finding | revision | how it showed | outcome |
| --- | --- | --- | --- |
| A coordinator moved to a new address voted at once, and `status` called it unreachable for good | `ad374cb` | `upkeep`, on its first run | The whole process now takes up the new address |
| Once that coordinator led, a client opened before the move never reached it | `ebddee3` | the same step, replayed | The client follows the leader's address, as the nodes did |
| With a storage node away, a campaign that did not need it stood still for 25 s | `d391bf3` | `goes_on` | Four campaigns whose `submit` waited for the node had filled the buffer. Such campaigns are now queued again |
| Before a silent storage node was noticed, all commits stopped for 8.5 to 10.0 s | `d391bf3`, `5137bcd` | `goes_on`, which the 10.0 s broke | For a time the check excused a fault's first 20 s. That was withdrawn, and [absent-nodes.md](absent-nodes.md) has the cure |
| A campaign that fitted was answered "queued", and 11 to 62 files that it read were deleted | `124058d`, `5137bcd` | `claims`, in 4 of 10 runs of a part | The answer now waits while a plan or a drain makes way |

The last was a regression, as far as the numbers go: `claims` had held through over 250 campaigns
before, and there were five such answers in about 290 then. A short replay of one case queued nothing
on either the old code or the new, so it proved nothing.

**How to judge a silence.** A bound on the time without a commit would be wrong: the load keeps five
campaigns going, and in one cut all five had only tasks that needed the absent node, for 67 s. So
`goes_on` counts the tasks that could have run. Its first form passed that cut for want of any, and
looked only at a silence's start. The load now adds campaigns when none has begun for 20 s, and every
second of a silence is looked at. The 25 s standstill showed only with both changes.

## Eight parts, and separate machines

On `a41738e`, with seed 1 and five parts at a time on a shared 32-core VM, all eight parts kept all 19 checks:
229 campaigns, 78,326 commits and 51,797 staged copies. The longest time without a commit was 3.1 s in a fault
of a minority of coordinators, and 1.3 s with a worker paused. With a storage node cut off it was 9.5 s until
that was noticed, and then 17 s with no task free to run; a command waited 74 s there. The buffer peaked at
11,993,785 bytes of 12,000,000, and the slowest removal took 2.8 s. A repeat on `ca304a5`, which differs only in
a field of `status`, broke `claims` and `no_rereads` in `crowd` alone ([below](#a-queued-answer-again)).

`a41738e` also ran twice on 11 virtual machines with one or two cores each, over TLS.

| | first run | second run |
| --- | --- | --- |
| faults | cuts and power losses of each kind of node, no majority, two blackouts; then the second run's, closer together | kills, pauses, wipes, roll-backs, full disks, a jumping date, every node restarted in turn |
| campaigns; commits | 108; 32,584 | 86; 25,016 |
| longest gap in a fault of one coordinator; peak buffer | 2.9 s; 11,990,352 | 3.0 s; 11,974,340 |
| verdict | **not clean**, and judged only in part | all 19 kept, in the easier test |

The `lab` waits for each repair, and a schedule fixed in advance cannot. In the first run faults overlapped twice:

- **1,368 outputs were lost**, when one storage node was rolled back 17 s after another was wiped. That is past
  the assumptions, and `status` reported them as lost.
- **No commit for 10.5 s**, which broke `resumes`, when one coordinator was rolled back 10 s after another was
  wiped. They resumed unattended.

Its closing books were deleted by mistake. Without them, `never_backwards`, `cap`, `tapes`, `no_repeats`,
`stops_without_majority` and `catches_up` were kept, and the 20,053 winners that clients had seen were right and
unchanged. `claims` held until the first loss of the majority. From there on it cannot be judged, nor can the rest.

The machines showed two things that the `lab` never had:

- Repairing a wiped node took about a minute, and `outputs_degraded` never passed 823 meanwhile, where
  about 14,000 outputs had one copy. It counted only what had been found so far, and now counts every copy in doubt.
- Manifests given up after 2 s kept the one-core leader busy starting child processes. None was answered in time
  for nine minutes, and others' took 12 to 22 s, while commits and `status` went on. Fixed:
  [abandoned-requests.md](abandoned-requests.md).

## Mistakes of the check itself

- The first schedule on separate machines let each round its own start time. Some started 10 s late,
  two coordinators were down at once, and the judge reported gaps of 8.4 and 6.8 s. All are now given
  the time.
- The lab put a saved disk back with `cp`, and then cut the power. The coordinators rightly refused
  their empty files. It now syncs.
- After a double loss it looked at one campaign, which had lost nothing. It now looks at all.
- On the worker with a wrong date, the check's own command always crashed: under libfaketime,
  `time.sleep` fails with `EINVAL`. The verdict was still clean, because the tasks were retried
  elsewhere, so the fault showed only that such a worker connects. A gap of 30 s in the figures gave
  it away: the failures had tripped the campaigns' breakers. The command now waits with `select`.
  That part was run again on `70b5423`: all kept, with runs completing in all 32 slots of both
  workers under either date, and no gap there over 0.5 s.
- In the schedule for separate machines, the client had no fault of its own to play, so it went on
  to its next step and stopped the load before the first fault. That is why those faults had never
  been seen under load. Playing the same scripts on one machine showed it.
- Once workers gave their commands a mount namespace, a disk that had lost power stayed alive in it,
  and mounting the image again gave only I/O errors. The lab now mounts a copy.
- A silence was counted only until its fault's note ended, so 10.5 s passed as 3.8. It now runs on
  to the next commit.
- The first run's closing books were too large to be copied with the other machines' records, and
  the machines were cleared before that was noticed.
- A status that said "queued" just after a plain "accepted" was reported as a breach. It had been
  asked before that answer came.

## A disagreement, left strict

A queued campaign has no claims yet, though the design's words are "every accepted campaign". The
judge keeps to those words. Its load always fits, so that costs nothing, and it is how both
findings about queued campaigns were made.

## A queued answer, again

After three needless "queued" answers, the answer was made to wait while the library is unheard or the
buffer drains. Two runs of `crowd` then passed, and we took it for cured. The third, with all eight parts
and the test suite on one machine, did not: `resume` of a campaign with a shared file was answered as
queued after 2.8 s, the campaign ran within 5 s more, and the checker counted 70 deletes of its files.
A campaign with several inputs a task was running, and another had just been submitted. So either it
really did not fit beside them, or a third passing state was not waited for.

A replay points to the second. In virtual time, the load did the same on 1 seed of 96: the buffer held only
halves of a running campaign's tasks, so the drain had stalled and reads had resumed. The answer now waits
out `storage_grace_s` unless a plan has shown that even an empty buffer would not do
([promise-one.md](promise-one.md)). The check was not changed.

## Two excuses, reviewed

Both had been added after a run. A second model, which had written neither the code nor the checker, read them.

| excuse | was the old check wrong? | now |
| --- | --- | --- |
| `goes_on`: any silence in a storage fault's first 20 s | No. The product had been described to fit the failure, and then the check | Removed |
| `removal`: every file, from the closing of the books until a restore had ended | Yes: tasks that a restore reopens do claim. But the excuse covered other files too | Only a reopened task's inputs, until it commits |

The default tests tolerate the three timed checks, so a doctored record could have "failed" on a finding that
the real one already had. It must now add one.

## Troubles that are not a node's

The promises were listed a third time, again without reading source. That gave five more parts, and five more
checks.

| to provoke | not used | used |
| --- | --- | --- |
| a bad read | `carousel.tape.conditions`, which no command or key reaches | a spoiled copy in place of the cartridge's file. For one bad mount, it is taken away once its access time moves |
| a drive that dies | | nothing stops a single drive from outside. The whole service is killed while all are reading |
| idle drives | `status`, which nobody gives in a failover | each copy's size and arrival, with drives slow enough to set the pace |
| a retry used in error | `failures` in `status`: tried first, and broken by a storage fault, since it also counts attempts that use no retry | campaigns with `retries = 0` and a command that never fails. It is more direct, but only three parts have them |

Bad tape, full output areas, lost nodes under such campaigns, and drives in a failover showed nothing wrong.
These did:

| finding | how it showed | outcome |
| --- | --- | --- |
| A stalled campaign over every fifth file slowed all others from 38 starts a second to 2 to 4, and kept one queued for good. Once, over 250 single-input tasks that shared nothing with it never ran | `stalls`, with no worker, paused, and with held tasks; not with a stall over neighbouring files | Half-staged tasks of a third campaign had filled the buffer. They are bounded now ([stalls-and-joins.md](stalls-and-joins.md)) |
| `why` and `story` did not name an unreadable cartridge or file | by hand | They do |
| With a new release installed under a running leader, every manifest got a 503 | by accident: the checker's own clone was updated during a run | Its child process could not load the old process's data. Fixed |

**The check of a stall was changed after it failed.** It first took the design at its word: a task that waits
must share an input with the stalled campaign. No scheduler can keep that. If a free task reads `b`, and a waiting
one reads `b` and a file of the stalled campaign, running the first leaves one of the two on disk, and enough such
pairs pass any cap. So a chain of shared inputs now counts, which with single inputs is the same check. Both
failing records fail it too. The judge still prints how many tasks waited without sharing an input directly: after
the fix it was 478 to 973, of 1,626 to 2,394.

The check's own mistake: it first filled the output areas by lowering their limits under load, one node at a
time, and then found two nodes past theirs. They had most likely held that much before their turn. The areas are
now small from the start, and no run since has shown it.

## All 13 parts on `dd81c01`

`crowd` with seed 1 had failed twice on nearly this code, with 32 cores at a load over 100 and elections that no
fault provoked: on `94c8a6b` (`resumes` 5.4 to 7.6 s, 17 repeats) and on `dec9045` (7.9, 7.9 and 9.7 s, 22 repeats).
Starvation was only a guess. So a model that had written neither the code nor the checker ran a plan fixed in advance,
each run once. `crowd` had 8 cores, and the other parts 6 for two; those cores were 14 to 37% idle.

**Of 19 runs, 15 kept all 24 checks, and four broke one each.** All four cost only time.

| seed | kept all | broke |
| --- | --- | --- |
| 1 | twelve parts, `crowd` among them | `storage`: `goes_on` |
| 2001 | `storage`, `outages`, `stalls` | `crowd`: `no_repeats`; `partitions`: `resumes` |
| 2002 | | `crowd`: `no_repeats` |

| finding | cause | outcome |
| --- | --- | --- |
| With a follower cut off or paused, 2 and 3 finished attempts were started again | Its workers left it after 1 s, and the leader, whose patience is also 1 s, sent 12 to 25 of them back. Each waited 3 s more, which is past the 3.75 s for a duplicate | A worker that leaves a silent relay now stays with the leader ([leader-throughput.md](leader-throughput.md#when-a-relay-fails)) |
| No commit for 10.2 s, with 142 tasks that had no input on the cut-off node | It held the hot file, whose readers' other inputs used up their budget, and all 142 shared an input with them. The file was read again only after the lease and a sixth of the grace: 25 s | A silent node with a hot file now gets 5 s ([absent-nodes.md](absent-nodes.md#a-hot-file-on-a-silent-node)) |
| No commit for 8.6 s, 2 s after a cut of one etcd member had healed | Its coordinator gave that member up, and removed it. etcd's leader then sent no heartbeat for 8 s, until its old stream to that member had closed | It now waits 11 s before the removal ([start-gate.md](start-gate.md#removing-a-member-can-stop-etcds-leader)) |

The [repeat](#the-repeat-on-5c6610c) tests these fixes. The third finding is a write blocked on a connection from
before the cut. In a first try with three bare etcd 3.4.23, 5 of 22 such removals stopped writes at once, each with
3.9 MB unsent on an open connection, but for only 1.2 to 1.3 s. Heavier writes then gave the whole stall.

| seed 1, all parts | |
| --- | --- |
| load | 198 faults noted, one for each node struck; 426 campaigns, 152,217 commits, 88,974 staged copies |
| longest time without a commit: a minority of coordinators; a worker | 3.0 s; 2.9 s, with one that failed every task |
| the same with a storage node away | the 10.2 s above; 36.6 s with no task free to run, while a `submit` waited 68.6 s |
| peak buffer; slowest removal | 11,992,423 bytes of 12,000,000; 5.8 s |
| in the four stalls, tasks that waited; of those, linked only by a chain | 1,862 to 2,434; 967, 0, 167 and 1,294 |

**Starved on purpose**, on 2 cores, `crowd` with seed 1 broke the same two checks as before: `resumes` 6 times, by
gaps of up to 8.3 s, and `no_repeats` 10 times, with three unprovoked elections. The other 22 held. Its coordinators
waited for a core 15 times as long as they ran, against twice on 8 cores. So starvation is enough to explain the two
old failures. But it was not the only cause of repeats, and the guess would have hidden the race with the relay.

Two changes to tests were reviewed too.

- `85c8c5b` replaced a test of the `checking` field by one of the degraded count. The new one caught five planted
  bugs in the count that the old one missed. It misses `checking` going off before the check has ended, which the
  old one caught, and on which a draining node's spare copies still depend. `c908ccc` brought that back.
- `dd81c01` made the judge faster. Its parent printed the same verdict and figures for all 20 records, and for one
  with commit times moved by two days.

## The repeat on `5c6610c`

Another model, which had written none of the fixes, fixed a plan of 23 runs in advance, and played 14 of them, once
each. Their cores were 6 to 30% idle. **Thirteen kept all 24 checks, among them the four that had failed. One broke
`claims`.** The other nine were not run, since a check of the next revision took the cores.

| seed | kept all | broke | not run |
| --- | --- | --- | --- |
| 1 | `crowd`, `storage`, `stalls`, `reads`, `retries`, `relays` | `aimed`: `claims` | `crashes`, `partitions`, `others`, `outages`, `five`, `upkeep`, `drives`, `outputs` |
| 2001 | `crowd`, `partitions` | | |
| 2002 | `crowd` | | |
| 2003 | `crowd`, `storage`, `relays`, `aimed` | | `partitions` |

A seed fixes the load, and not the timing: this time `storage` with seed 1 had the hot file on neither node that it
cut off for long. So two new parts, `relays` and `aimed`, play the three findings on purpose.

| played | seen | longest time without a commit |
| --- | --- | --- |
| a follower that relays workers, cut off in five ways; 10 faults | cut off from the leader alone, it let its 34 to 36 workers go within 2.5 s. No attempt was repeated | 1.2 s |
| the hot file's node paused or cut off; 6 | the file came again after 6.3 to 6.5 s, where it had been 25 | 4.3 s |
| that node killed; 2 | after 10.4 and 10.5 s | 6.9 s |
| a cut of etcd that heals after 13 to 18 s; 18 | 11 members were given up, and each time the removal waited | 3.7 s |

**The new finding is against promise 1.** A storage node was paused for 35 s with 61 files in its sockets. It woke,
staged them whole, and deleted them 0.4 s later, since their reads had been given up. Four were claimed and had no
other copy, and were read again. `32ea363` and `8c9c524` are the fix ([promise-one.md](promise-one.md)), which these runs
do not test.

| all 14 runs | |
| --- | --- |
| load | 134 faults noted; 735 campaigns, 231,463 commits, 156,631 staged copies |
| longest time without a commit: a minority of coordinators; a worker, in `retries` alone | 4.5 s; 1.0 s |
| the same with a storage node away: with tasks free to run; with none | 6.9 s; 15.3 s |
| slowest answer to a command | 33.1 s, a `submit` in `aimed` |
| peak buffer; slowest removal | 11,990,808 bytes of 12,000,000; 6.7 s |
| elections that no fault provoked | one, as the 70 pilots of `relays` started, with a gap of 3.7 s |

`outputs_lost` was zero in all 48,360 statuses, and `outputs_degraded` was above zero in all 5,904 that showed a
storage node as away. But a node that is only silent is shown as up, with no output degraded. That was seen over 6 s
into a fault, and nothing but the lease of 15 s need end it.

The check's own mistake: `relays` first looked for a relay by its open connections, which every search for the leader
leaves behind. The workers' logs show that each follower that it struck did relay. It now counts only connections
that have just heard something, which was tried on a live cluster and not in a whole run.

The changes to tests since `dd81c01` only add. The five new tests of the fixes fail on the old source, and the one of
`checking` catches both planted bugs that had been missed in the core. The scheduler's rig now closes a connection
when the core asks, which none of its 163 older tests reaches.

## All 15 parts on `8c9c524`

A further model, which had written none of the code, played a plan fixed in advance, each run once: all 15 parts with
seed 1, the other runs that had failed (`crowd` 2001 and 2002, `partitions` 2001), and `aimed` and `storage` with the
fresh seed 2004. Their cores were 8 to 54% idle. **All 20 runs kept all 24 checks.** The plan had been begun on
`32ea363`. There `crowd` with seed 1 kept all, and three runs were stopped unjudged when the source changed.

| all 20 runs | |
| --- | --- |
| load | 265 faults noted; 787 campaigns, 267,649 commits, 169,719 staged copies |
| longest time without a commit: a minority of coordinators; a worker | 4.4 s; 1.0 s |
| the same with a storage node away: with tasks free to run; with none | 9.1 s; 34.2 s |
| slowest answer to a command | 75.7 s, a `submit` in `storage` |
| peak buffer; slowest removal | 11,989,219 bytes of 12,000,000; 7.8 s. `drives` has a larger cap, and used 21% of it |
| in the four stalls, tasks that waited; of those, linked only by a chain | 1,836, 2,073, 1,211 and 1,924; 940, 0, 4 and 1,205 |

Two passes were narrow.

- The 9.1 s, against a limit of 10, came with the hot file's node killed, and 2,367 tasks that had no input on it.
  Such a node is still given 10 s to restart, so a load that stops sooner could break `goes_on`.
- The 4.4 s, against 5, followed a failover of 2.8 s, with one batch of 37 commits between them. All 285 open tasks
  had their inputs staged, and a new leader [holds such tasks](../docs/concepts/scheduling.md) for 3 s after the last worker's hello.

**`aimed` kept `claims` both times, but that says little about its fix.** In neither run did a file land in the first
second after the paused node woke. The evidence is from a review of `32ea363`, which found two gaps:

| gap | shown by | on `8c9c524` |
| --- | --- | --- |
| Small copies lie whole on the disk until their batch ends, and still count as arriving. The conditional delete took them | a real node with one write slowed: three whole copies went | all are kept |
| The leader sent the delete even for a copy that the hello listed whole, and gave up the second read. An older node ignores the condition, so both went | that order, played to the leader's books | it is not sent. The race on a live connection remains, so storage nodes are upgraded first |

The review found no leak and no space freed twice. In 300 trials with a fifth of whole reads reported as failed, 1,742
copies came whole after being given up, and none was deleted early. One trial, seed 5162, stopped at "recalled twice".
It passes without the planted failure, which made the leader read again before any delete had gone out, and the
trials do not allow for that. On `32ea363`, 150 trials with nodes that ignore the condition showed nothing but those deletes.

The change to the trials' check only removes an excuse. Two older ones now reach further: a kept copy was named in a
delete, which excuses a second read of its file, and a copy that once had a rival may still be deleted as a spare.

`outputs_lost` was zero in all 60,011 statuses. A silent node's outputs counted as degraded within 1.7 s.

## `relays` fails once

To try two refactorings (`1dcea81`), `relays` ran again with seed 1, on 8 cores of its own while the test suite ran on
others. **It broke `no_repeats` six times,** and kept the other 23. It had passed three times before. It was not run again.

The five that the judge printed came in the first fault, a follower cut off from the leader alone, just as workers were
being moved to it. It let them go 3.0 s after the fault was noted, where 2.25 is meant. The last had a new link at 4.5 s,
and duplicates began at 4.6 s. So the relay's lease leaves too little of the 3.75 s. That load stretched its ticks, and
the handshakes, is a guess. The next section tests the cure.

## Two cures, and all 16 parts on `27bdcc7`

With `824a012` the leader starts no duplicate, for up to 7.5 s, for a worker that it has moved or whose relay has failed.
A further model, which had written none of the code, reviewed that and found an older fault. If a cut heals within the
lease, the relay delivers a worker's old hello, and all attempts assigned since are repeated. `67b411f` ignores such a
hello. [leader-throughput.md](leader-throughput.md#two-timers-that-race) has the options for both.

A rare race needs a directed test. So a follower that relayed about half of 72 workers lost its link to the leader over and
over, with 7 cores for each revision. The first two columns ran side by side, and the third after them. One
more pair of runs was stopped early, since one of them shared its cores, and is left out.

| repeated attempts, in so many cuts | `a92a7d1` | `824a012` | `67b411f` |
| --- | --- | --- | --- |
| a plain cut of 7.5 s | 0 in 7 | 0 in 7 | |
| the same, with the follower paused for 0.4 s in each 0.43 | 22 in 15 | 0 in 14 | 0 in 13 |
| the same, with its workers paused from 2 s to 4.8 s | 176 in 7 | 1 in 7, cause not found | 0 in 12 |
| a cut of 2.8 or 5.5 s, just as workers are moved to it | | 394 in 28 | 0 in 23 |
| the cuts of 7 s between those | | 31 in 28 | 0 in 23 |

- The last two rows became the part `flaps`. On `824a012` it breaks `no_repeats` 126 times.
- Workers that were paused for 13 s from the start of a cut got nearly all duplicates after 9 to 11 s, where it had been 4 to 7.
- With one coordinator and half the pilots on `a92a7d1`, as follower and then as leader, the repeats remained. The other
  23 checks were kept. Once, a leader that was being stopped logged 11 tracebacks from aiohttp's shutdown.
- The tests of `824a012` fail on the old source, and the new tests caught 14 of 18 planted bugs. `67b411f` and `3a55418`
  added tests for the rest.
- By reading, a worker still has its attempts repeated if it needs over 7.5 s for a new link, or reaches a new leader
  over 3 s after the others.

The plan was fixed in advance, each run once: all 16 parts with seed 1, the three other runs that had ever failed, and
six with fresh seeds (`relays` twice, `flaps`, `crowd`, `others` and `aimed`). **All 25 runs kept all 24 checks,** and
no node logged a traceback.

| all 25 runs | |
| --- | --- |
| load | 299 faults noted; 1,082 campaigns, 357,886 commits, 237,053 staged copies |
| longest time without a commit: a minority of coordinators; a worker | 4.7 s; 2.7 s |
| the same with a storage node away: with tasks free to run; with none | 9.1 s; 7.0 s |
| slowest answer to a command | 46.4 s, a `submit` in `relays` |
| peak buffer; slowest removal | 11,993,585 bytes of 12,000,000; 4.8 s. `drives` has a larger cap, and used 27% of it |

Two passes were narrow. The 4.7 s, against 5, came with the leader cut off from the storage nodes: it stood down after
4.5 s. The 9.1 s, against 10, again came with the hot file's node killed.

The slow `submit` breaks no check. It waited out two faults of one follower, while 18 others were answered within 2.5 s.
A push of its task list has no time limit, and the other follower had just been cut off, so a dead connection is our guess.

## The repeat on `94529e1`

Two fixes followed: [barriers wait in a queue](barriers.md), and the leader keeps a claimed copy that an old disk brings
back before its delete is answered. A model that had written neither reviewed both. Their two regression tests fail on
`27bdcc7`, and so does trial 9007700, which now passes.

| fix | tried with | result |
| --- | --- | --- |
| barriers | a real node with slow unlinks and dropped links, and 632 barriers | Each of the 298 answers came in order, after the earlier removals, on the connection that asked. The rest had lost their connection |
| the copy that returns | 200 random orders of wipes, old disks, unheard deletes and failovers, on the real core | 179 last copies were deleted while claimed on `27bdcc7`, and none now. No leak, and no space freed twice. The same with a node that ignores the delete's condition |

One small fault is new, and is open in this revision. It needs `--journal`. If the event log cannot be written just as a
barrier passes, the rest of that batch of removals never ends, and the node answers no barrier until it is restarted.
A planted write error showed that, and `27bdcc7` recovered from the same one.

The plan was fixed in advance, each run once: all 16 parts with seed 1, and `storage` with the fresh seed 4001.
**All 17 runs kept all 24 checks.**

| all 17 runs | |
| --- | --- |
| load | 237 faults noted; 633 campaigns, 218,099 commits, 137,053 staged copies |
| longest time without a commit: a minority of coordinators; a worker | 4.1 s; 1.9 s |
| the same with a storage node away: with tasks free to run; with none | at most 2 s; 26.6 s |
| slowest answer to a command | 77.7 s, a `submit` that waited for a write-off |
| peak buffer; slowest removal | 11,993,591 bytes of 12,000,000; 4.7 s. `drives` has a larger cap, and used 24% of it |

The narrowest pass, 4.1 s against 5, again came with the leader cut off from the storage nodes. The 9.1 s above came on a
seed that this plan left out, and neither fix bears on it.

Nodes logged four tracebacks, and no check broke with them. Three came from aiohttp's shutdown, in two leaders that were
being stopped. One was an error that nobody retrieved, from copying an input on a worker whose disk was full.

## Steps, delivery and the gateway, after the scheduler was replaced

Since `94529e1` the scheduler, the transport and the judging of peers had been rewritten, and steps, delivery by the
nodes and hooks were new. `redo`, delivery and the Tape REST gateway had never been checked from outside. A model that
had written none of that code extended the checker from the manual.

### How a production is judged

A redo changes winners and lowers counts, which `one_winner` and `never_backwards` forbid. Teaching them about redos
would have loosened them for every campaign. So productions have names of their own, which those checks skip, and
five checks of their own. They read the same files as the other campaigns, and their claims count for promise 1.

Each run records the SHA-256 of what it read and wrote, and whether its release is the bad one. That gives the whole
lineage with no word from the catalog: an output is void if a bad run made it, or a run that read a void one.

### What it found

| finding | where | cause | fix |
| --- | --- | --- | --- |
| A cartridge that ended in a file of 1.2 MB never had its tasks held. The file was ordered again for 400 s, until the scene gave up | `reads` | Nodes now fetch large files themselves, and saw only a download that broke off | The library reads the file through after such a failure. If no tape server can find a file, that is a bad read too |
| Six small campaigns that waited for a stalled one were told that they went "at the pace of 4 drives", with every drive idle | `stalls` | The budgets let a small campaign through, but its files stay unread if a larger one that is held up reads them too. `why` asked only the budgets | `why` names the stalled campaign to them as well |
| One task of 708 waited for a stalled campaign, though no unfinished task linked it to that | `stalls` | Probably that the links between files are those of the last plan, and so include tasks that have committed since. Not proven | None |
| After that fix, one campaign was still told "drives" | `stalls` again | Its last file waited only through another campaign's task of several inputs | None |
| Beside a paused campaign, a new one ran 1.8 tasks a second for over a minute, with most of 32 slots idle and over 50 unlinked tasks waiting | `stalls` again | Perhaps it had no room but the one task that a starved campaign is always allowed. Not traced | None |
| The leader used a whole core for about 30 commits a second | a profile of `reads` and `stalls` | `status` had 40% of the interpreter's samples. Over a third of that went on the run times of campaigns with nothing running | Those are skipped, and all who ask together share one answer. The gain was not measured |
| `tests/checker` failed | | `in_time` had no doctored record | It has one |
| The manual did not say what a restore does to productions | one restore with two under way | Removed intermediates were reported as lost, and tasks that ran again met their first outputs at the destination. Each raised an alarm that named a cure | [recovery.md](../docs/operating/recovery.md#backup-and-restore) says so |

### Stalls that were not explained

Three of the first runs broke `resumes`, with 5.7, 10 and 18 s, and one of them read 16 files again. Each time a
coordinator stopped answering for seconds, even about itself, well after the election and while another rejoined.
Two came in the same minute, when the machine had a load of 115 on 32 cores and the labs shared its disk with other
work. The third came with the disks in memory, at a load of 30 to 60, and has no such excuse. The first guess was the
leader's collapsing of huge pages. A sampler of the coordinators' kernel stacks caught no stall of that size, and found
the cost of `status` instead. That may be the cause, since the checker goes on asking ten times a second, but nothing
shows it.

### Mistakes of the check itself

- `frees_outputs` expected `deleted` for an intermediate that had been delivered, and the manifest says `dropped`. The
  manual allowed either reading. It now says which, and the check accepts exactly one word for each case.
- `notifies` took a campaign's second end, after a restore had reopened it, for a repeat. It now stops counting at the
  first command that runs after a restore.

### The runs

On one machine, mostly at a load of 30 to 120 on 32 cores, with seeds from 7101 to 7130. Every run is listed, but for trials of
the restore and of the set-up for separate machines. Faults are counted as noted: one for each node struck, copies of disks included.
`074ee31` had the checker's new parts laid over it.

| revision | parts | faults | commits, without productions | checks broken |
| --- | --- | --- | --- | --- |
| `24dfec2` | `five`, `upkeep` | 55 | 15,484 | none |
| `074ee31` | `dcache`, `productions` | 55 | 17,230 | `dcache`: `resumes`, `no_rereads`; `productions`: `resumes`, `frees_outputs` |
| `8302efa` | `eos` | 22 | 5,161 | `eos`: `resumes` |
| `e66a241` | `crashes`, `dcache`, `drives`, `outputs`, `productions`, `reads`, `retries`, `stalls` | 121 | 100,483 | `reads`: `complete`, `removal`, `books`; `stalls`: `delays_only_the_linked` |
| `c5edf86` | `others`, `outages`, `partitions`, `storage` | 69 | 37,238 | none |
| `5742ccf` | `reads` | 4 | 12,775 | none |
| `372164c` | `crashes`, `drives`, `eos`, `five`, `partial`, `productions`, `stalls`, `storm`, `upkeep` | 178 | 111,017 | `partial`: `in_time`; `stalls`: `delays_only_the_linked` |
| `37f68e0` | `reads` | 4 | 15,677 | none |
| `9059934` | `five`, `productions` | 69 | 19,624 | none |

The stuck `reads` left its campaigns unfinished, which is what its three checks say. `partial`, at a load of about 100, kept
73% and 78% of its pace with a slow disk, where 85% is due, and read one file again after a pause of 7 s. `crowd`, `relays`,
`flaps` and `aimed` were not run.

One run was made on 13 VMs, on `9059934` with seed 7140, and **kept all 30 checks**; seven of them had nothing to judge. It had five
coordinators, four storage nodes, the gateway to a simulated dCache, and productions that delivered to MinIO. The site and MinIO were
on the client's machine, and reached through a TCP forwarder on each node's loopback. Faults came at fixed times for five minutes:
the leader and a follower killed, paused, wiped and rolled back; two coordinators cut off, and two muted; three sides; storage nodes
killed, wiped, rolled back, slowed and cut off from the workers; the gateway wiped; workers killed and paused; a power cut of all
twelve. Last came a restore, which lost 2,127 entries and said so.

| | |
| --- | --- |
| load | 36 faults noted; 10,492 commits; 41 productions, each with a redo, 2,476 valid outputs and 3,066 delivered files |
| longest without a commit: two coordinators struck; a storage node or a worker alone | 2.9 s; 0.9 s |
| peak buffer; slowest removal; slowest answer | 11,935,516 bytes of 12,000,000; 6.7 s; 8.0 s |

## Promise 1 after the write-off of deletes

A model that had written none of it reviewed the 51 commits from `392a67a` to `9e7e571`, which include
[the write-off of deletes](written-off-deletes.md). The argument holds with no clock: a new claim is answered only after a barrier or a durable write-off,
and nothing counts on a written-off copy until its node lists it again. But claimed files did leave the disks, in more ways than that entry allowed.

| finding | shown by | fix |
| --- | --- | --- |
| A node that woke from a pause read its deletes and the close together. The loop closed the socket, a waiting caller got its descriptor, and the check before each unlink polled that one | `partial` with seed 8803 broke `claims` 13 times, in a plain pause of 7 s. A directed pause lost 1, 0 and 2 of 98 copies | The check compares the socket's inode. None of 98 in six tries |
| A node and its leader were paused together, so nobody closed anything | A directed pause lost 67 and 97 of 97 copies after `submit` was answered | An unlink waits for a second of further heartbeats after 3 s of silence. None in four tries |
| A node that was cut off went on through its backlog of unlinks for the 15 s of its link's lease | a test | An unlink waits while the leader is silent |
| A deposed leader sent a delete at once if its step made no record, as when a silent node is heard again. It could do so after its successor had promised that file | a test. The trials' judge excused every delete of an earlier epoch | A delete waits for an append that began after it. The judge has lost that excuse |

Our first guess for the first row was that the leader's close had not left. `ss` showed the socket in `CLOSE-WAIT`, and a print showed a new
inode under its number.

### The three runs on separate machines

Their breaks of `claims` had been [put down to clocks and a lost record](presence.md#measuring-pace). We doctored two sound records from one machine, with
9,561 and 11,622 copies. Both keep `claims` even with no slack at all.

| change to the record | deletes called early |
| --- | --- |
| the leader's clock 0.1 s ahead | 0; 0 |
| 0.15 s ahead | 2,188; 226 |
| one storage node's record left out, each in turn | 0 to 1; 0 to 4 |

So skew explains the two runs with thousands. A lost record can explain the third, but its ten copies went "as their nodes came back", which is also what
the first finding above looks like. Those records are gone, so we cannot say which it was.

### The runs

`partial` on one machine, at a load of 35 to 145 on 32 cores, so the times say little. Each kept all checks but those named.

| seed | code | commits | broken |
| --- | --- | --- | --- |
| 8801 | `9e7e571` | 18,418 | `in_time` 4 times: two under overload, 7 s with no read beside a worker's slow disk, and a `status` of 5.8 s from a slow leader |
| 8802 | `9e7e571` | 20,253 | `in_time` 6 times: under overload; 6.6 s with no commit from a muted leader; 18 files read again after a node and the leader were killed |
| 8803 | `9e7e571` | 21,962 | **`claims` 13 times**; `in_time` for one file read again |
| 8804, with 12 chosen pauses and cuts of a node, most with the leader | the last two fixes | 17,566 | `in_time` twice |
| 8803 again | all four | 18,009 | `goes_on`, with 12 s, and `in_time` 8 times. A `status` took 28 s while a worker was muted; the cause was not found |
| 8805, with 18 chosen pauses of a node, six with the leader | all four | 25,507 | `in_time` 4 times, all in one pause, with a `status` of 22 s; likewise |

With the deposed leader's fix and the stricter judge, 550 trials on fresh seeds passed.

### Tests that had been changed

| change | verdict |
| --- | --- |
| The failover trial forbade campaigns to step aside | Its reason is true, but it lost that case. It now runs both ways, and excuses only campaigns that may step aside |
| Any alarm that mentioned a storage node counted as naming it | It must be the subject again |
| A forecast of 10.7 h became a range | It is exact again, at 10.6 h |
| The trials' rules on second reads, refusals, collected winners and `cancel`; the checker's pace, idle followers and renames; the tests of the removed lease | Stricter than before, or eased for a sound reason |

The stricter tests found nothing. But three tests of the C modules had been skipped everywhere, since a mistyped path in `pyproject.toml` kept the optional
prefetching module from being compiled. A test now compares that list with the files.

### As a newcomer

`make demo` in a fresh clone, and the README's steps from a wheel and from a git URL on 1,260 real files, all worked. A cluster of `25bf687` that was stopped a quarter
of the way through kept its winners, and finished under this release. So did its backup, restored onto empty coordinators. Each time all 4,279 outputs
matched their inputs. In 158 respellings of an inventory, a task table, a list, a campaign and `cluster.toml`, none was misread.

## The repeat after the last fixes

Connections to storage nodes, probes, races, the unlink's guard, the workers' keepers and the split of the cap had all changed since
cuts and packet loss were last played. A model that had written none of the code listed the promises again, and ran the lab on one shared 32-core VM.
Each of the five promises has a check, and so has each row of [the table of failures](../docs/concepts/promises.md#when-machines-fail).
The design's speeds and the scheduler's quality have none, and are left to the benchmarks.

| part and seed | code | load at start; end | faults | commits | broken, of 30 checks |
| --- | --- | --- | --- | --- | --- |
| `partial` 9101 | `cdac4b1` | 61; 71 | 5% packet loss; nine cuts, whole or one way, of storage nodes, the leader, a worker and tape | 17,829 | `resumes` and `in_time`: 5.6 s with no commit, and a `status` of 5.7 s |
| `everything` 9102 | `858a510` | 69; 53 | five coordinators, dCache, 29 productions with delivery and redo; wipes, roll-backs, power cuts, a restore | 13,352 | `resumes`: 8.3 s |
| `troubles` 9103 | `20875e8` | 52; 55 | StoRM; no retries; full disks; corrupt files; two disks wiped | 10,408 | none |
| `partial` 9104 | `20875e8` | 45; 55, and 33 at least | the six below | 10,895 | `in_time`: 13 files read again after a fault of 7 s |

No safety rule was broken, and no node logged an error or a traceback.

Both silences came with the leader cut off from all storage nodes. It hands over after 2.6 s by the clock that stops while it waits for a
processor. Its calls to the witnesses, which are usually given 2 s by that clock, timed out after 3.9 and 6.5 s. In the second case the cut of 7 s ended first.
So we put them down to starvation. The last run, on a calmer machine, played that fault twice and kept the limit.

| fault in 9104 | no commit, s | no read while needed, s | pace | `status`, s | `submit`, s | alarm, s | read again |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the leader cut off from storage, 12 s | 2.9 | 4.0 | | 2.5 | 0.8 | 3.8 | 0 |
| the same, 10 s | 3.7 | 4.4 | | 3.5 | | 5.0 | 0 |
| 5% packet loss, 22 s | 0.2 | 4.8 | 96% | 1.3 | 1.2 | | 0 |
| a storage node and the leader paused, 7 s | 2.8 | 4.7 | | 2.7 | | none | **13** |
| a storage node at 2 Mbit/s, 25 s | 0.2 | 0.8 | 99% | 0.6 | 0.9 | 9.2 | 63 |
| a storage node cut off from the workers, 22 s | 0.5 | 0.3 | 99% | 0.6 | 0.7 | 8.4 | 1 |

The 13 were all the paused node's, which is [a known miss](presence.md#what-still-fails). The other parts were not repeated, and nothing ran on separate machines.

### A rollback that brought nothing back

The rehearsal test of a storage node's rollback failed once under load, because no deleted file had come back. We guessed that the node had been empty, or that a
campaign's first commit was seen late. A third cause could be reproduced: with a restart of 3 s, the other nodes took the run to 90% while this one still had all
its 41 files. The harness now waits for the states that it needs: a staged file before it saves the disk, and a deleted one before it rolls back. A file may also return once
all campaigns that read it have finished. Two new cases of the test failed before that.

The four newest tests in `tests/core/plan/test_allotments.py` all fail on the code before `6ab74a3`, each on its own assertion.

### Three false findings about an upgrade

`upgrade` with seed 42 broke four checks. All three causes were in the checker.

- **25 outputs were not dropped.** The bridge to 0.3.0 left `destination` out of an `Amend`, so the campaign was never told to drop them. After the restore, today's client
  gave the whole order again, and they went. The bridge now passes `drop` on.
- **Two destinations had no manifests.** 0.3.0 had delivered all their files, and the changelog gives such a place manifests only at its next delivery
  ([why](bugs/delivered-outputs-called-lost.md)). The checker now records each destination's files while all is stopped. It accepts a lack of manifests only if those
  are unchanged. The rule has a cost: such a campaign has no `outputs --link`. To let `collect` write the manifests would cure that, and was not tried.
- **No commit was seen for 11.9 s after the last node's start.** The poller began only after the old release had been tried against the new cluster, and that was its first answer.
  The productions' own looks had shown new commits within 6.6 s. The poller now begins before the nodes do. Its first answer still counts as a commit, so `goes_on` times
  that answer, and not the first commit after it.
