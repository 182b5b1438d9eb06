# Review of the tests that changed with the steering

A model that wrote none of the changes compared 03aea364 with 257f8098. It only read. It ran no test and no benchmark, so no gap below was shown by a run.

**Read.** It read the changes to `checker`, `tests/trials`, `bench/referee.py` and `bench/waits.py`. It read the changes to the other existing test files, and the deleted tests. It read the authors' own lists of changes.

**Not read.** Most new test files were not read, since they replace nothing. The proofs of the serpentine bound were not checked. The product's code was read only where a test's meaning turned on it. Whether a remembered seed still meets its case cannot be told by reading.

## Weaker, worst first

"Unlisted" means that the authors' lists for the second reader do not give the change, or give it wrongly.

| Test | What it no longer catches | How to restore it |
| --- | --- | --- |
| `tests/trials/books.py`, `promised_to` (unlisted) | For an eviction, it skips every task of a campaign with `keep_for = "started"`. The promise still covers started tasks. So a trial passes if an input of a running task is evicted. It also passes if the file was never read for a request. The checker has no run with `keep_for`. Campaigns without the choice are checked as before | Take over the referee's two rules: no eviction under a running attempt, and none of a file that was not read for others. Plant each bug, and see it caught |
| `test_ceiling.py`, `requests_get_room_past_the_ceiling`, and `test_filters.py`, `do_not_take_a_mount_each` | Both limits were lowered to what the steering does. The first served 16 requests, and now 11, with 16 as an expected failure. The second committed 88 of 95 tasks, and now 70. Its new check of tasks that wait for nothing depends on what the scheduler chose to stage. Only the first loss is named among the known issues | Mend the steering. Until then, keep 88 as a strict expected failure, and list it |
| `test_plan.py` and `test_forecaster.py` | `plan` had to be within 5% of five simulations. Now the end need only lie in the range. No assertion bounds the range's width, so a range of any width passes there. Competing campaigns went from 10% to 33%, and the check of steadiness is gone. One case is an expected failure that is not strict. The test of a request at the end of a mounted cartridge is deleted, though its author lists it as an expected failure. `urgent` with seed 3 is gone too | Bound `latest_s / earliest_s`, and the error of `finish_s`. Make the mark strict. Bring both cases back, marked if they fail |
| `checker/history.py`, `without_mirrors` | It drops every copy of a hot file that came from another node, a real move included. A later read from tape is then paired with the first copy. Any earlier fault of that first node but a restart excuses the read, even if the file has long lain elsewhere. A read from tape is also excused while a whole mirror stands on a sound node. Any number of needless copies of a hot file pass. The same pairing can blame a sound run, if the node of a moved copy is lost | Pair each read from tape with all copies that stood since the last read. Require a fault of each of their nodes. Count the mirrors against the product's limit. Add these cases to `test_tape_reads.py` |
| `checker/scenes.py`, `hot_file`, and `checker/partial.py` | The fault used to strike the hot file's only copy. Now it strikes the oldest, with or without a mirror, as chance has it. Its author did not run these parts. The trials' nodes hold no mirrors, so no seeded fault meets one | Strike once with a whole mirror, and require no read from tape. Strike once with no room for a mirror. Run both |
| `test_copies_many.py`, `tasks_that_come_due_together` (deleted) | An old disk can complete many tasks at once. The test bounded how many start in one step. The steering opens them all in one step. Nothing replaces the bound, and no known issue names it. A long step can cost the leader its lease | Count the calls of `Books.open` in one step of that scene. Mark it as an expected failure until the work is cut into portions |
| `test_ceiling.py`, the two tests of new plans (deleted) | They showed that ten plans in a row do not raise the pins. The steering still makes plans, and still limits pins | Replan ten times in `clogged_site(20)`, and bound `pinned_bytes` |
| `test_entrance.py`, `a_rush_of_requests` (deleted) | A cost for each linked request that grows with the number of the others. An author has measured such a cost: up to 2.4 s a plan with 80 requests, under both schedulers | Count the proofs or the tasks examined, for 130 requests |
| `test_ceiling_two_chains.py`, `do_not_stay_queued` | It lost its mark, and counts as cured. It looks only at the word "queued". The steering accepts many requests that used to be queued. So it passes even if they wait as long as before | Require that the requests commit within a bound |
| `test_sick.py` and `test_blame.py` | All four seeds of "a new leader can read further inputs" now pass. That issue is still listed, with no failing test and no "no test". Seed 317 of blame is dropped, since it differed between the schedulers. That reason went with the old one. Seeds 330 and 346 of `sick_site` show a loss against 0.5.0, and are in no test | Search fresh seeds for the first. Put 317 back. Add 330 and 346 as expected failures |
| `test_splits.py`, `a_large_new_file_waits_for_its_share` (deleted) | A new split for a large file that must wait for running tasks. The steering finds a split that fits both in that scene. The code for splits has stayed | Choose sizes for which no split fits both |
| Scenes whose proof of set-up was dropped: `test_budgets.py` (`new_split`), `test_awaited.py` (`a_third_campaign_bars`), `test_errands.py` (`overfill`, `interrupts`), `test_raw_behind.py` (`cannot_be_booked`) | They pass without the split, the bar, the queue or the full order that their names speak of. In `test_raw_behind.py` either answer now passes, if it matches the task's state | Rebuild each scene, and guard it with `need` |
| `test_fairness.py`, and `test_budgets.py`, `reserves_of_those_that_wait` (deleted) | The steering has its own shares of the drives and its own reserves. Scenes still check the shares of groups. No test imports `steering/shares.py`. No test was found for the drives of unlisted groups, or for an idle group that saves up | Port those cases to scenes like the one in `test_turns.py` |
| `tests/trials/test_steering.py` (deleted) | The steering on a buffer that the old rules filled, under faults. `test_interrupted.py` still finishes half-read tasks of 0.5.0, with no fault | Add a failover and a killed node to that test |
| `test_keeper.py`, `trusts_the_disks`, and `tests/net/test_errands.py` | They follow two checks that the product gave up. A failover no longer asks every node for every output. A node checks a large output's adler32 on arrival, and not its SHA-256 | Only by undoing those choices |
| `checker/local.py`, `Site.up` (unlisted) | It starts the tape services itself. So the run no longer shows that `carousel up` restarts a killed one | Let `up` take the journal's folder |

## What became of each row

Another model restored the rows, and ran them. [room-beside-the-sick.md](room-beside-the-sick.md) has the changes to the scheduler.

| Row | Now |
| --- | --- |
| `promised_to` | `Checker._judge_eviction` has both rules. Each bug is planted in `test_evictions.py`, and caught |
| 16 requests; 88 of 95 tasks | Both limits are back, and pass |
| The forecast | The bounds of 10% and 6% on competing campaigns are back, and pass. So do the deleted request, and the two bounds on `plan`. Ranges and errors are bounded. **`plan` is within 5% in two simulations of six.** The other four are strict expected failures, which fail for real past 30%. In 0.5.0 one was |
| `without_mirrors` | `History.repeats` pairs a read with all copies that stood, requires a fault of each, and counts mirrors. Mirrors that come and go within that count are not bounded |
| `hot_file` | `aimed` strikes once with a whole mirror, and once with none. The second file has too few readers for a mirror, since a lack of room cannot be arranged. `partial` still strikes by chance |
| Mirrors in the trials | `with_mirrors` adds them. It found a bug: the leader ordered a read from tape in the step in which it promoted a mirror. That is mended |
| The two tests of new plans | One test compares ten new plans with none. The bound of 66 files holds at the ceiling. With 20 requests there are 68, since all are now served |
| `do_not_stay_queued` | All 80 must commit within 4,500 s. Release 0.5.0 takes 3,000 |
| `test_sick.py`, `test_blame.py` | 317, 330 and 346 are in, and pass. Fresh seeds showed the issue of the new leader on 12 of 200. Their causes are mended, and five are in |
| `a_large_new_file_waits_for_its_share` | Back, with a larger file, for which no split fits both |
| The five scenes | Each proves its set-up with `need`, or has a case for each answer |
| Shares | Five scenes in `test_turns.py`. One showed that five owners of a group took nine tenths of the drives from an equal group. That is mended |
| `trials/test_steering.py` | `test_interrupted.py` kills the coordinator and a storage node while the half-read tasks of 0.5.0 are open |
| `Site.up` | `carousel up --journal` starts every node |
| `test_why`, site 4105 | It passes. The five tasks that workers already held outlasted the rest, so `why` no longer names a pool then |

The checker's `local` kept every check. `aimed` went through all its faults and ended every campaign, but was stopped during its last fetches, so it has no verdict.
Tape's journal shows no read of the mirrored file in any of its four strikes. `partial` was not run.

The rows of `tasks_that_come_due_together`, `a_rush_of_requests` and `trusts_the_disks` went with the work on the leader's pauses and on the storage nodes.
A node now checks a large output's [XXH3-128](one-pass-of-sha-256.md), and `test_errands.py` asserts that.

The first two of those tests have been restored as counts, and [what they showed is mended](short-steps.md).

## As strict

The checker's excuse for a move within 5 s of a node's return cannot hide a read that tape's journal has. It needs the first copy to be there still, and its test has three cases that must fail. Dating a copy from the start of its sample gives way by one sample only. The hoard counts each busy file once, which is fair, since each has 200 readers. The referee's rules are the same for linear tape with no `file_s`. The seeds added to the trials of deliveries, riders, requests and yielding replace none, and every check still runs on the old ones. Only the proof that a rare case was met may now come from an added seed. Three known issues moved to `test_beside_the_stalled.py` with their assertions unchanged. The tests of holds, of patterns and of the gateway's cancels are stricter. The test of own modules now compares a task's result with the notebook's. The test of the tight site lifts the steering's limits in place of the old ones. The deleted tests of lots, of the planner's columns and of resting threads went with their code.
