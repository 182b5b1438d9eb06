# Which tests and promises are looser than in 0.3.0 and 0.4.0

A model that wrote none of the changes compared f013c15 (0.3.0), f6f0d818 (0.4.0) and e28e4e57. A verdict is by reading, unless it says that something ran.
[The earlier reviews](replaced-tests.md) name none of the five changes below.

## Made strict again

Each ran, and passes.

| test | what it had lost | now |
| --- | --- | --- |
| `a_node_that_wakes_to_a_closed_connection_delivers_nothing` | It went in 0.4.0, though its guard stayed | It is in `storage/test_node_connections.py`, and fails without the guard |
| `core/test_scheduler_faults.py`, the unreadable file | The check of "they stage no more" went in 0.4.0 | A later task over that file must stop short of its other inputs. The old check fails: see below |
| `core/outputs/test_collection_in_steps.py`, the sound output | `wait` had to exit with 7 | It must again |
| `trials/test_production.py`, small slices | It had 70 seeds to meet a repeated task | It has its first six |
| `worker/test_function.py`, the scratch | It ignored every file at the top | It ignores only `last-full` |

## Still looser

| what | how | verdict |
| --- | --- | --- |
| A task with an unreadable input | In the test's scene, 0.3.0 left 10 of its 20 inputs on tape. Now all are read before the third failure, also with the old test's faults | The check went in 36c73787, whose message gives no reason for that. It costs reads and room, and no data. Not fixed |
| 0.4.0's new assumptions: rot, a proxy's late request, shares that all nodes in reach misremember, a rewritten file, a status that a program drops | Expected failures for these went, at least by name | Weaker promises, and no fixes. All but the shares say why nothing can tell the cases apart. Those arguments were not checked |
| "It resumes unattended" | Now also broken by one dead coordinator with two racks, or one dead witness of a single coordinator | Sound: the old rule served an old catalog. The changelog has it |
| "A stalled campaign delays nothing else" | A stalled step's unread inputs count against its parent's group | New, for the sake of `--outputs`. It is in docs/reference/known-issues.md |
| No lease for `worker_grace_s` after a failover | A new wait, also for `max_running` | Sound: a lease was lent twice. The changelog has it |
| "A `submit` waits 4 s" | "Besides the time of any failover" | The words were fitted to a measured 5.3 s. It is a fair reading, and no fix |
| The port of `repeated-redo-has-no-claims` | It checks that the repeat says "queued". It has no failover, no wait for the claims and no staged file | Narrower. A copy of the script that uses `{inputs}` ran once, and holds |
| The port of `one-stuck-unlink-hangs-submit` | It checks the node's barrier, with no new leader and no `submit` | Narrower, but it holds the cause |
| The ports of `paused-node-overwrites-fix` and `edited-config-one-revision` | No process is paused. Only sent files count | Narrower. Both follow a changed contract |

## One run that is not explained

`hung-disk-stops-all-repair` ran once unchanged: all outputs are repaired, and only `drained` is missing, as [its entry](bugs/hung-disk-stops-all-repair.md) says.
A copy that takes 50 outputs on s4 and the witness's alarm for `drained` held in seven runs of eight.
In the first, the healthy s4 was `written_off`, and 50 outputs stayed degraded, though s1, s2 and s4 each had all 50.
The load was near 100, and the checkout was pulled and edited during that run. Its logs were not kept. It is a lead, and no find.

## As strict, or changed for a sound reason

- **The hung disk's port** has each step of the script, and compares both sound nodes' disks. It plants the complaint about s3, so it does not test that the hang is noticed.
- **The dropped restore's port** has the same scene, with the witnesses out of reach. A copy of the script that hides their folders during `restore` ran once, and holds.
- **Ten more [older scripts](older-scripts.md)** were compared by their description and verdict: `k04`, `r08`, `r10`, `redo-removes-file-shared-meanwhile`, `redo-removes-anothers-files`, `redo-file-replaces-its-sibling`,
  `refused-checkpoint-comes-to-life`, and the three others in `test_repair.py`. One row of that page named a test that had been replaced, and is mended.
- **[The older tests that changed](testing-the-fixes-of-0.4.0.md#older-tests-that-changed).** `test_keeper.py` has all its lines of 0.4.0 again. The gate's liveness, the drain and the twin asked for bugs. The long notice and the grouped digits assert what they did.
- **Two that that page lacks.** `all_wait_for` lets a coordinator hear that its term has ended, and still allows no live term. `test_scan.py` expects a link to be skipped, which the changelog has as a break.
- **Promises.** The minute for a proof, the 60 s for a node and the failover of 7.7 s were in 0.4.0's code or manual. The claims of `with_raw` steps and the refusal of a single coordinator's old copy are stronger.

## The 212 names that went in 0.4.0

A second model, which wrote none of those changes, paired each name with the most alike of today's tests. It read the bodies of 40 whose fate was not clear from that. The others were judged by name and file.

| where they were | names | fate |
| --- | ---: | --- |
| redos at destinations, in `cli/`, `scheduler/` and `storage/` | 86 | They went with `replace_superseded`, or have successors for `collect`. Four guard rules that stayed. The first review brought one back |
| blame of files, in `tape/` | 41 | They went with the gateway's tests of the site, or have successors. One guards a rule that stayed |
| `worker/` and its pool of processes | 45 | Renamed, or they went with the pool, the watcher that needed no ptrace, and the guesses about sound scripts. All 47 broken pipelines of 0.3.0 were run again under Bash, and still fail. `a_loss_that_another_process_is_told_of_commits_nothing` tested the pool, and `test_writeback.py` has its rule |
| relays | 11 | The leader no longer moves workers. Those about losing a relay have successors |
| all others | 29 | Renamed, or they tested limits and known issues that are gone. One guards a rule that stayed |

These are back, and pass:

- `the_largest_checkpoint_is_stored_and_read_back`: all other tests shrink that limit, so none showed that it fits etcd.
- `a_release_that_some_page_answers_stays_on_record`.
- In `test_bucket_doubts.py`, for `collect`: a name that no object can have, and an old file that the store refuses to show. Also that delivery needs no right to list uploads, which was an expected failure.

`subshells_may_be_nested_deeply` tested a class that is gone. With 1,050 real subshells the verdict is right, but that took 89 s under load, so it is no test.

## The checker and the trials' helpers

Each hunk that removed a line between 0.3.0 and 0.4.0 was read, in the trials' helpers and in all of `checker/` but the files that only start machines. Most made a rule stricter. These excuse more:

| where | what | verdict |
| --- | --- | --- |
| `lineage.delivers` | A superseded file may stay at a path with no output id | It follows the changed contract. The manifests must now agree with the files |
| `times._read_again` | A copy that was handed from node to node is no second read | Sound: it does not touch tape |
| `restored.look` | It gives `resume` to a campaign that a forgotten redo holds | As the manual says |
| `trial.py` | A delivered output is left out of the check for lost outputs | `destinations.py` requires it to be at the place |

## The trials' rules for places and steps

- **The window.** With `releases` alone, 0.4.0's 20 seeds now collect no file, since the owner collects only just after a change of destination. They run unchanged, and again with an owner who collects nine times. Files must then go before the faults end: 40 do, and 63 with failovers.
- **"Removed without leave"** binds a `collect` to its place. Put into 0.4.0's own trials, it failed at the third seed.
- **"Dropped unseen"** is new: a drop after a step had gone unchecked. 0.4.0 cannot run replaced folders, so its lack of a look is planted, and caught.
- **"Step outrun"** was there, with its planted bug.

## Not done

- Of 0.3.0's 1,887 test names, 224 had another body in 0.4.0. Only the 64 that lost an assertion, a comparison or a number, or gained a mark or an `or`, were read.
- The other older scripts were not read, only their tests. No script ran with `--control`.
