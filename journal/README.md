# The journal

Each entry records one decision: the problem, what was tried, with its numbers, and why one option was chosen.
An entry tells of the code as it was when it was written. [The manual](../docs/README.md) describes today's, and
[docs/reference/performance.md](../docs/reference/performance.md) has the current figures.

An entry marked **Replaced** describes a design that is gone, wholly or in the part named. *The starting design* is the sketch from which
the project began. Commit `84f9ff9` is the first whole version, and `25bf687` is release 0.1.0.

## Scheduling

| entry | about |
| --- | --- |
| [steering](steering.md) | steering each drive by shares, windows and debts, with no fixed plan |
| [requests](requests.md) | small campaigns outside the plan: errands, bookings, and one rule for shares. Its head start is **Replaced** in its last section |
| [groups](groups.md) | whose campaign, whose slot and whose room: membership, shares of slots, and limits |
| [yielding](yielding.md) | a sick campaign beside healthy ones, unattended: how much it may pin, and when it gives up claims |
| [fresh-sites](fresh-sites.md) | what made the steered scheduler late on sites that it had not seen, kind by kind |
| [mounts-and-sharers](mounts-and-sharers.md) | four causes of wasted mounts and slots, six cures that failed, and how much a sharer may leave to a stalled campaign. Its rule for resting visits is **Replaced** by the next |
| [a-ceiling-on-stakes](a-ceiling-on-stakes.md) | why a crowded site crawled, why newcomers beside stalled campaigns stood still, and which rules gain nothing on fresh sites |
| [random-sites](random-sites.md) | judging the scheduler on sites that it was not tuned for |
| [ordering](ordering.md) | the order of reads in a fixed plan. **Replaced** by [steering](steering.md) |
| [admission](admission.md) | room, certificates and budgets in a fixed plan. **Replaced** by [steering](steering.md) |
| [stalls-and-joins](stalls-and-joins.md) | why a stalled campaign must delay some tasks with several inputs. **Replaced**, in its remedy, by [steering](steering.md) |
| [gridlock](gridlock.md) | the guard that keeps a way to finish after any fault |
| [waiting-for-room](waiting-for-room.md) | queued campaigns, and a split of the cap that follows the work |
| [dispatch](dispatch.md) | stragglers, and whose fault a failure is. **Replaced**, in its order of tasks, by [steering](steering.md) |
| [retries](retries.md) | when a task is tried again |

## Claims and deletes

| entry | about |
| --- | --- |
| [promise-one](promise-one.md) | what it means that a file stays until its last reader has committed |
| [claims](claims.md) | counting claims, and the numbers that void old work |
| [judging-deletes](judging-deletes.md) | when a staged copy may be deleted |
| [staged-in-columns](staged-in-columns.md) | ten million staged files: columns, listings in pages, and a portion in each step |
| [barriers](barriers.md) | how a storage node says that earlier deletes have ended |

## Coordinators and faults

| entry | about |
| --- | --- |
| [consensus](consensus.md) | etcd for the log, and little else |
| [start-gate](start-gate.md) | why etcd is never restarted on its old disk; witnesses |
| [restores-and-rosters](restores-and-rosters.md) | a change of witnesses is handed over; one rule for a single coordinator; what a restore keeps |
| [acceptance-after-a-restore](acceptance-after-a-restore.md) | Why a restore holds every campaign, and why `resume` does not end that |
| [what-a-person-may-send](what-a-person-may-send.md) | Names go by account, and a client of `get` is no worker |
| [link](link.md) | how nodes leave a silent leader. **Replaced**, for workers, by [herds](herds.md) |
| [presence](presence.md) | judging a peer by its work, and carrying on without it |
| [slow-nodes](slow-nodes.md) | telling a slow node from a busy one; a slow leader; a follower that callers cannot reach |
| [written-off-deletes](written-off-deletes.md) | promise 1 beside a node that does not answer, with no clock; restarts in turn |
| [standby](standby.md) | a second tape service, starved coordinators, peers that flap, and hung disks |
| [absent-nodes](absent-nodes.md) | one absent node, one paused worker. **Replaced**, for storage nodes, by [presence](presence.md) |
| [core-ownership](core-ownership.md) | one owner for each state in the core |

## The coordinator's speed

| entry | about |
| --- | --- |
| [leader-throughput](leader-throughput.md) | how many commits one leader can make. Its moving of workers between followers is **Replaced** by [herds](herds.md) |
| [cost-of-a-task](cost-of-a-task.md) | what a task costs the core and the simulator |
| [full-size](full-size.md) | a coordinator with 20 million files |
| [a-loop-that-was-missed](a-loop-that-was-missed.md) | a watchdog for long turns, and setting aside a campaign that ends two terms |
| [bounded-turns](bounded-turns.md) | one allowance for a turn of the leader, and the test that no turn grows |
| [first-commit](first-commit.md) | from `submit` to the first commit of 20 million tasks with shared files, and a failover beside 10,000 campaigns |
| [finding-names](finding-names.md) | finding 20 million names among 20 million |
| [abandoned-requests](abandoned-requests.md) | dropping bulk requests whose callers have left |
| [overloaded-nodes](overloaded-nodes.md) | a storage node that is late must not get more to do |
| [commit-gaps](commit-gaps.md) | what made clients see no commit for over 5 s: a status in every turn of a starved leader, and two failovers in a renewal |
| [rotation](rotation.md) | one command renews every secret and both authorities; why the files may arrive in any order |
| [versions](versions.md) | one stored format; shapes pinned at each release; an upgrade with no recall |
| [herds](herds.md) | a failover with 20,000 pilots: relays, the lease's thread, and waits that grow; renewing secrets and addresses |
| [separate-machines](separate-machines.md) | a thousand workers on separate machines |
| [many-campaigns](many-campaigns.md) | small submits, checkpoints in volumes, a paged `status`, and what ended campaigns cost. Its dormant campaigns are **Replaced** by [sealing](sealing.md) |
| [cost-of-a-commit](cost-of-a-commit.md) | why the commit rate fell in 0.4.0, a measure that repeats, and what won most of it back |
| [commits-with-shared-inputs](commits-with-shared-inputs.md) | the commit rate with calibrations and a step: batches of linked tasks, remembered refusals, and late reductions |
| [sealing](sealing.md) | ended campaigns on a scratch file, behind the same objects. Its search for the leader's lost slack is **Replaced** by [cost-of-a-commit](cost-of-a-commit.md) |
| [cheap-requests](cheap-requests.md) | the appends that a submit waits for, stalls at 200 million files, and what history cost a leader |
| [the-page-in-a-crowd](the-page-in-a-crowd.md) | search, groups and failures on the page; a request's expected wait; `why` among 10,000 |

## Storage and transfers

| entry | about |
| --- | --- |
| [real-bytes](real-bytes.md) | large files, from tape to committed outputs. Its pool of processes is **Replaced** by [one-process-an-attempt](one-process-an-attempt.md) |
| [errands](errands.md) | nodes decide on their loop and move bytes on native threads. Its roofline is **Replaced** by [large-files](large-files.md) |
| [large-files](large-files.md) | where each CPU-second of a GB goes; gathered records, shared fetches, ranges from tape |
| [node-transfers](node-transfers.md) | what a file costs a storage node: orders in batches. Its Python thread for each connection is **Replaced** by [errands](errands.md). Its dropping of prefetching is **Replaced** by [cost-of-a-commit](cost-of-a-commit.md) |
| [in-place](in-place.md) | inputs that are read where they lie, and tasks beside their copies |
| [large-transfers](large-transfers.md) | a thread for each large transfer. **Replaced**, in its decrypting processes, by [real-bytes](real-bytes.md) |
| [tiny-outputs](tiny-outputs.md) | batches and rows for tiny files |
| [custody](custody.md) | keeping two copies of 60 million outputs |
| [failure-domains](failure-domains.md) | an output's copies in two racks, and what a commit needs while one is out |
| [lost-on-evidence](lost-on-evidence.md) | when an output may be called lost |
| [delivery](delivery.md) | delivering outputs to a folder or an object store. **Replaced**, in all that removes or replaces, by [write-once](write-once.md) |
| [grid-delivery](grid-delivery.md) | delivering over WebDAV: drafts, what XRootD ignores, who names credentials |
| [routes-and-locks](routes-and-locks.md) | several destinations, a lock for servers whose move replaces, one cursor, a resident XRootD client |
| [write-once](write-once.md) | each path at a destination is written once: output ids, manifests, tombstones, bare mount points |

## Tape

| entry | about |
| --- | --- |
| [library-clock](library-clock.md) | how the simulated library keeps time |
| [tape-gateway](tape-gateway.md) | staging and releasing at most once. **Replaced**, in its copying processes, by [nodes-pull-from-tape](nodes-pull-from-tape.md) |
| [libraries](libraries.md) | several libraries behind one buffer: their outages, and the choice among copies |
| [nodes-pull-from-tape](nodes-pull-from-tape.md) | why storage nodes fetch from tape themselves |
| [mount-rules](mount-rules.md) | keeping pace at a site that chooses its mounts |
| [site-trouble](site-trouble.md) | telling a site's trouble from a file's. **Replaced**, in its verdicts, by [failing-files](failing-files.md) |
| [failing-files](failing-files.md) | why a file that fails is tried for ever, and how that costs few mounts |
| [unknown-positions](unknown-positions.md) | tranches for files with no known cartridge; scanning a site |
| [gateway-adapters](gateway-adapters.md) | one gateway for any site; mismatches with dCache and XRootD; parked pins |
| [more-adapters](more-adapters.md) | S3's restore, a site's own commands and XRootD's `prepare` |

## Workers

| entry | about |
| --- | --- |
| [whether-an-output-stands](whether-an-output-stands.md) | one stored fact says whether an output stands, and a review carries it down |
| [commands-as-a-whole](commands-as-a-whole.md) | a command is expanded, checked as a whole, and only then recorded |
| [whole-results](whole-results.md) | why an exit status of 0 is not a whole result |
| [statuses-alone](statuses-alone.md) | judging a command by statuses, `may_fail`, and how strict a `script` is |
| [containing-commands](containing-commands.md) | leaving no process behind |
| [hiding-secrets](hiding-secrets.md) | hiding the cluster's secrets from a payload |
| [cost-of-the-workers-guards](cost-of-the-workers-guards.md) | what tracing and flushing cost a task. **Replaced** for tracing by [statuses-alone](statuses-alone.md) |
| [one-process-an-attempt](one-process-an-attempt.md) | shepherds that fetch and store, the native spawner, and Python functions. Its roofline is **Replaced** by [small-files](small-files.md) |
| [small-files](small-files.md) | what limits their rate on 32 cores, and the peers' rates |
| [calls-of-a-function](calls-of-a-function.md) | what one call may leave to the next |
| [bad-hosts](bad-hosts.md) | keeping the sound host busy when most hosts fail everything |
| [greedy-tasks](greedy-tasks.md) | stopping a task before the batch system kills its pilot |
| [parting-suspects](parting-suspects.md) | finding the task that kills its pilots, without holding its neighbours |

## Campaigns and the inventory

| entry | about |
| --- | --- |
| [reading-users-files](reading-users-files.md) | refusing rather than guessing, in the files that users write |
| [inventory-index](inventory-index.md) | names on disk behind a derived index; task lists without names, in pieces; plans made by parts |
| [correcting-the-inventory](correcting-the-inventory.md) | correcting an entry while campaigns run |
| [open-campaigns](open-campaigns.md) | campaigns that grow |
| [redo](redo.md) | a redo that holds, and one account of it |
| [steps](steps.md) | campaigns that read other campaigns' outputs |
| [with-raw](with-raw.md) | a step that also reads its parent's files in the same pass; `group_by` |
| [submitting-together](submitting-together.md) | several campaigns in one batch, so that they share every read |
| [pilot-factory](pilot-factory.md) | how many pilots a pool wants, and submitting them with no state of one's own |
| [leases](leases.md) | staging for another engine, which the leader takes for a worker |
| [counters](counters.md) | books in events, summed from the ledger; each task's CPU time and peak memory |
| [containers-and-gpus](containers-and-gpus.md) | what a container sees; handing out devices |
| [map](map.md) | a notebook's function over the archive, as an ordinary campaign |
| [sent-files](sent-files.md) | shipping code and configuration with a campaign; refusing unknown placeholders |
| [inventories-that-ask](inventories-that-ask.md) | refusing a listing that could be read two ways |

## Operating a cluster

| entry | about |
| --- | --- |
| [a-bad-week](a-bad-week.md) | what an operator's bad week showed |
| [from-the-manual](from-the-manual.md) | a production by a tester who had only the manual, and what it stumbled on |
| [stalls](stalls.md) | noticing that a campaign has stopped |
| [one-forecast](one-forecast.md) | one forecast, by replaying the scheduler's rules. **Replaced** by [forecast-from-shares](forecast-from-shares.md) |
| [forecast-errors](forecast-errors.md) | the kinds of forecast error, and how much of it is chance |
| [what-is-in-the-way](what-is-in-the-way.md) | checking `why` against what would help; chains through committed tasks |
| [forecast](forecast.md) | forecasting from a fixed plan. **Replaced** by [one-forecast](one-forecast.md) |
| [drawing-the-sweep](drawing-the-sweep.md) | the live page |
| [being-told](being-told.md) | hooks and logs |
| [people](people.md) | named tokens, and who decided what |
| [secrets](secrets.md) | which machine holds which secret |

## Testing

| entry | about |
| --- | --- |
| [simulated-time](simulated-time.md) | how the simulator spends its time |
| [trials](trials.md) | seeded trials of the core |
| [checking-histories](checking-histories.md) | checking a rehearsal's history by cause, not by clock |
| [independent-check](independent-check.md) | checking the promises from outside |
| [independent-check-of-0.4.0](independent-check-of-0.4.0.md) | a second checker, with the features of 0.4.0 mixed under faults |
| [independent-check-of-0.6.0](independent-check-of-0.6.0.md) | the new features of 0.6.0 under faults, judged from outside |
| [a-jump-of-the-date](a-jump-of-the-date.md) | early deletes that were the checker's clock; the lab on the merged changes |
| [faults-on-real-machines](faults-on-real-machines.md) | the same on separate machines |
| [replaced-tests](replaced-tests.md) | a check of the tests that changed with the bugs' fixes |
| [fixing-bugs](fixing-bugs.md) | what the attacks on the fixes found, and which scripts no longer reach their fault |
| [promises-compared](promises-compared.md) | which promises of 0.2.0 the manual had narrowed, and which known issues lacked a test |
| [checking-the-fixes](checking-the-fixes.md) | the lab, the trials and the testers' scripts on the fixed code |
| [cost-of-the-fixes](cost-of-the-fixes.md) | release 0.2.0 against 0.3.0, on a quiet machine |
| [dependencies](dependencies.md) | ranges, the lock, and the versions that were run |

## Past runs and releases

| entry | about |
| --- | --- |
| [first-end-to-end](first-end-to-end.md) | the first whole version, which later ones are measured against |
| [rehearsal-scale](rehearsal-scale.md) | why rehearsals were later than the simulator |
| [bad-week-on-a-cluster](bad-week-on-a-cluster.md) | a bad week on real processes, with two nodes killed, against its simulation |
| [helix-in-full](helix-in-full.md) | rehearsing 20 million files on a real cluster |
| [earlier-figures](earlier-figures.md) | all that the manual of 0.1.0 measured. **Replaced** by [today's figures](../docs/reference/performance.md) |
| [earlier-changes](earlier-changes.md) | the changes that led up to 0.1.0 |

## Bugs

[bugs/](bugs/README.md) has one entry for each bug: those that are still open, and those that are fixed.

## Fixing 0.4.0

| entry | about |
| --- | --- |
| [gateway-trial](gateway-trial.md) | A seeded trial for the gateway |
| [last-copies](last-copies.md) | When a last copy may go |
| [lost-readers](lost-readers.md) | A lost reader excuses only a stage that wrote to nothing else |
| [older-scripts](older-scripts.md) | The tests that stand for older scripts with no verdict |
| [scripts-before-0.6.0](scripts-before-0.6.0.md) | The testers' scripts before 0.6.0 |
| [wrong-results-that-remain](wrong-results-that-remain.md) | The scripts of lost data and wrong results on the merged fixes, and what remains |
| [pages-that-disagreed](pages-that-disagreed.md) | Eighteen places where the manual's pages disagreed |
| [racks-at-the-gate](racks-at-the-gate.md) | Racks at the start gate, and a generation for every start |
| [resuming-cut-calls](resuming-cut-calls.md) | The tracer finishes a system call that it has cut short |
| [review-of-later-test-changes](review-of-later-test-changes.md) | Review of the tests changed between d1300c77 and 447dbe4b |
| [review-of-loosened-tests](review-of-loosened-tests.md) | Which tests and promises are looser than in 0.3.0 and 0.4.0 |
| [three-racing-tests](three-racing-tests.md) | Three tests that failed now and then, and why the product was right each time |
| [sick-requests-and-healthy-ones](sick-requests-and-healthy-ones.md) | Why sick requests can stop some healthy ones |
| [stalls-on-starved-cores](stalls-on-starved-cores.md) | The slow `status` and `submit`, and the other times that were missed |
| [steps-behind](steps-behind.md) | A parent waits for its step's claims |
| [testing-the-fixes-of-0.4.0](testing-the-fixes-of-0.4.0.md) | Testing 0.4.0 and its fixes: the rate of finds, and what the fixes cost |
| [the-labs-pause](the-labs-pause.md) | Why the lab's `pause 1` runs out of time |
| [drives-at-a-failover](drives-at-a-failover.md) | why the lab's drives stood still at a failover, and how far the scheduler orders ahead |
| [labs-on-a-loaded-machine](labs-on-a-loaded-machine.md) | what four labs showed of the new scheduler and data path |
| [the-lobby](the-lobby.md) | Sent files wait in a lobby until a campaign names them |
| [waits-for-storage-nodes](waits-for-storage-nodes.md) | Which waits for storage nodes the promises force |
| [whom-a-campaign-waits-for](whom-a-campaign-waits-for.md) | Whom a campaign waits for |
| [seen-before-removal](seen-before-removal.md) | Nothing is removed for a delivery until its files are seen |

## Towards 0.6.0

| entry | about |
| --- | --- |
| [map-order-and-stand-ins](map-order-and-stand-ins.md) | `map` loads code before objects, and has a stand-in for all that it does not send |
| [xrootd-client](xrootd-client.md) | One client of XRootD's protocol, so that no program of XRootD gets a token |
| [idle-channels](idle-channels.md) | Idle pilots, and a storage node's descriptors |
| [cut-outputs](cut-outputs.md) | A failed process is harmless only if every task has it |
| [owners-excuses](owners-excuses.md) | Only an owner excuses a failed process |
| [skipped-commands](skipped-commands.md) | A breakpoint shows that Bash has skipped a command |
| [unopened-inputs](unopened-inputs.md) | An input that was never opened does not fail its task |
| [collect-holds-successors](collect-holds-successors.md) | `collect` holds the successors, and its decision is final |
| [read-only-inputs](read-only-inputs.md) | Shared inputs as read-only regular files |
| [editions-of-copies](editions-of-copies.md) | Each staged copy carries the edition of its inventory entry |
| [group-outputs](group-outputs.md) | A group's `--outputs` counts every output |
| [one-scheduler-room](one-scheduler-room.md) | Room and slots for one scheduler: limit what can be left idle |
| [one-scheduler-drives](one-scheduler-drives.md) | One scheduler: the rules for drives |
| [trials-of-blame](trials-of-blame.md) | Trials that judge blame |
| [serpentine-order](serpentine-order.md) | The order of reads on serpentine tape |
| [one-deleter-for-each-copy](one-deleter-for-each-copy.md) | Mirrors and the site's disk under the first promise, and a check at each use |
| [shared-inputs](shared-inputs.md) | Shared inputs with default settings |
| [tasks-that-share-a-file](tasks-that-share-a-file.md) | Tasks that share a file go to one worker |
| [serpentine-bound](serpentine-bound.md) | A bound on serpentine tape |
| [one-pass-of-sha-256](one-pass-of-sha-256.md) | An output is hashed once |
| [where-the-time-goes](where-the-time-goes.md) | Where the time goes |
| [etcd-releases](etcd-releases.md) | Which releases of etcd to run |
| [what-real-services-do](what-real-services-do.md) | What real services do that our stand-ins did not |
| [open-data-channel](open-data-channel.md) | The open data channel |
| [keep-for-started](keep-for-started.md) | `keep_for = "started"` in the product |
| [memory-passes](memory-passes.md) | Passes over memory |
| [forecast-from-shares](forecast-from-shares.md) | A forecast from measured paces |
| [checks-after-a-failover](checks-after-a-failover.md) | A failover checks only the nodes that may lack outputs |
| [steering-against-the-tests](steering-against-the-tests.md) | What the tests of steps, holds and `why` found in the steering |
| [functions-that-import](functions-that-import.md) | A library that a call imports is part of the import |
| [short-tasks](short-tasks.md) | Short tasks run in batches |
| [serpentine-rules](serpentine-rules.md) | The scheduler's rules on serpentine tape, and under a site's mount rules |
| [one-scheduler-port](one-scheduler-port.md) | One scheduler in the product |
| [site-buffer](site-buffer.md) | The site's own disk as the buffer |
| [steering-against-the-recall-tests](steering-against-the-recall-tests.md) | What the tests of recall, plans and the buffer found in the steering |
| [blocks](blocks.md) | Whoever blocks a campaign says so |
| [review-of-tests-with-the-steering](review-of-tests-with-the-steering.md) | Review of the tests that changed with the steering |
| [review-of-test-changes-before-0.6](review-of-test-changes-before-0.6.md) | Review of the tests changed between d2cb9270 and 0.6.0 |
| [second-reading-of-the-data-path](second-reading-of-the-data-path.md) | A second reading of the data path |
| [sweeps-in-batches](sweeps-in-batches.md) | Sweeps in batches |
| [operating-at-night](operating-at-night.md) | Alarms, stops and capacity for an operator who has not read the manual |
| [sign-in](sign-in.md) | Signing in at the site's issuer |
| [registering-with-rucio](registering-with-rucio.md) | Registering with Rucio |
| [trial-and-approval](trial-and-approval.md) | A trial, and approval |
| [slow-receivers](slow-receivers.md) | Slow receivers hold the drives up |
| [files-on-their-way](files-on-their-way.md) | Large files on their way to the nodes |
| [rolling-upgrade](rolling-upgrade.md) | Upgrading without a stop |
| [members-of-bundles](members-of-bundles.md) | Naming a file inside a tar or zip, without growing the catalog |
| [manual-in-six-parts](manual-in-six-parts.md) | The manual in six parts |
| [names-by-job](names-by-job.md) | The renames, with a key from old names to new |
| [short-steps](short-steps.md) | Short steps |
| [downloads](downloads.md) | Downloads: the client is its request's only worker |
| [copies-and-absence](copies-and-absence.md) | Snakemake's files, editions, and what may pass for absent |
| [small-files-and-the-lock](small-files-and-the-lock.md) | `get` and mounted archives waited for the interpreter lock |
| [figures-of-0.6.0](figures-of-0.6.0.md) | The data path's targets at 0.6.0, and the cause of each miss |
| [reductions](reductions.md) | Reductions: a chain of ordinary steps |
| [trial-of-files-and-bundles](trial-of-files-and-bundles.md) | A new tester's trial of files, bundles, folders and reductions |
| [redo-through-deaths](redo-through-deaths.md) | A redo, through a death at each write |
| [going-back-for-missed-files](going-back-for-missed-files.md) | A sweep goes back for the files that a lost node missed |
| [lanes](lanes.md) | One last rule for room, with a proof: each campaign that can run keeps room for one task |
| [lanes-without-idle-room](lanes-without-idle-room.md) | Why the lanes slowed healthy work, the cure, and where the drives' time goes in bad weeks |
| [room-beside-the-sick](room-beside-the-sick.md) | Mending the room rules where the old tests had been weakened |
| [blame-from-evidence](blame-from-evidence.md) | Blame from evidence |
| [tables-with-the-steering](tables-with-the-steering.md) | The manual's tables, with the steering |
| [ways-out](ways-out.md) | Leases and fetches of many small outputs |
| [steering-mounts](steering-mounts.md) | Where the steering lost to 0.5.0, and why |
| [joins](joins.md) | Tasks that join files from different tapes: templates, meshes, small pools and strays |
| [steering-under-mount-rules](steering-under-mount-rules.md) | The steering under a site's mount rules |
| [folders](folders.md) | A folder as one input |
| [the-table-of-the-scheduler](the-table-of-the-scheduler.md) | The scheduler against all its targets |
