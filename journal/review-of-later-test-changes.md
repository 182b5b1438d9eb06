# Review of the tests changed between d1300c77 and 447dbe4b

A model that wrote none of the changes compared `checker`, `tests` and `bench` in d1300c77 and 447dbe4b, by reading. It ran one forecast scene, named below, and no test.

## Looser

| Check | Change | What it would now miss |
| --- | --- | --- |
| `test_forecaster.py`, half-read tasks | An expected failure on accuracy now passes if the forecast is withheld. The scene was run: all 9 looks are withheld, so the 10% bound is never applied | Any error in that time, which the reason still gives. It does catch a wrong promise. Withholding is documented, but the estimate is no better |
| `test_plan.py`, `urgent` seed 3 | An expected failure at 5% now asks for a stated doubt, and for a time that is too early | An estimate that is early by any amount. An exact one would fail |
| `bench/forecast.py` | A campaign with every forecast withheld was a miss. It is now left out of "N of M always within 10%" and of the listing. Only withheld looks are counted | Withholding too much raises the score. Old and new scores do not compare |
| `checker/history.py`, `is_handed_over` | Also excuses a second copy within 60 s of any fault of any worker, in `no_rereads` and in the timing check | Needless copies between nodes then, even of files that the worker never wanted. A second tape read is still caught, and tested. The reason is sound |
| `trials/production.py` | "Intermediates kept" excuses every attempt that was ever flagged `KEPT`. The manual already said that such outputs stay | It trusts the product's flag, and the excuse never ends. The product frees such an output once it is delivered after all, so a leak then, or a wrong flag, would pass. Better: end the excuse at delivery |

None of these hides lost data.

## Changed for a sound reason

- `checker/parts.py`: a restore that no witness hears must now be refused, and the other coordinators start first, which is harder. Any failure of the command counts as the refusal; `test_restore.py` checks the reason.
- `bench/why.py` also tries `amend`, which `why` named. Sites and limits are the same. One former wrong answer was cured by this, not by the product. Where `amend` gains enough, an unnamed pool that would also help is no longer a miss.
- `test_forgotten.py` and `test_local_majority.py`: a single coordinator now waits for every witness at a first start and after a restore. That costs availability. `serve_old_copy` and `restore_unheard` now stage the old state by hand; the checks stay, but for one entry's number.
- `test_bash_rules.py`: an old Bash now refuses the script. The removed expected failures have passing equivalents, and narrower ones remain.
- `test_roster.py`: a move now carries the folder's last joining, and is made three times.
- Scans skip and name `why?` where the site cannot serve it. A 403 to a release is `unreleased`, not `credentials`.
- Bucket tests ignore only `.reserve`. The quota test passes at the quota, and is expected to fail far over it.
- `test_ownership.py` allows one more name, `is_delivering`.

## As strict, or stricter

- `trials/sick.py` lost its excuse for failing campaigns. All old seeds stay, and three new ones are expected to fail.
- `test_deliveries.py` keeps its seeds and window. The other five cases of `test_plan.py` keep 5%.
- Expected failures became plain tests in `test_awaited.py`, `test_bucket_in_place.py`, `test_copies_restored.py` and `test_lone_marks.py` (from `test_gate_known_limits.py`). So did the copied folder in `test_roster.py`, whose original now joins again after the copy is taken.
- Only stand-ins or shapes changed, or cases were added, in `test_superseding_restored.py`, `test_ledger.py`, `test_gateway.py`, `test_unplaced.py`, `test_mapping.py` and `test_s3.py`.

## Not read

Most tests that were only added, the new trials, and the product's changes. Nor the eleven deleted scripts of `tests/open_bugs` and their two kits: each script's journal entry names a test, which was not compared with it.

## A second reading, and what was made strict again

Another model, which had written none of these changes either, ran them.

| Check | Now | What it showed |
| --- | --- | --- |
| `test_forecaster.py` | The old bound is back as an expected failure, on the time that is withheld. The test that nothing is promised stays beside it | The median is 33% early, and the first look 68% |
| `test_plan.py`, `urgent` seed 3 | Expected to fail at 5% again. The test of the stated doubt no longer asks for a wrong time | 14.1 hours for 24.2 |
| `bench/forecast.py` | A campaign that never had a forecast is a miss, and is listed. The medians are of the others | "35 of 35" was 35 of 38, and "31 of 40" was 31 of 70. [The manual's table](../docs/reference/performance.md#forecasts) is measured anew |
| `is_handed_over` | The worker's fault must strike its link to storage, and the file must be claimed meanwhile. From 5 s after the fault, an alarm must name both the worker and the holder | Five doctored records that passed now fail. Two runs of the lab's `partial`, with twelve faults of workers and 72 such moves, gave no false alarm |
| "Intermediates kept" | The judge works out for itself what was owed when a destination went, and the excuse ends at delivery | A planted leak that passed is now caught. None of eleven seeds with `redirect` had reached the case, so two tests stage it |

No product bug came of it but the early forecasts, which are back among the known issues. The last two checks still excuse more than in d1300c77, since the manual promises those moves and those outputs.
The checker cannot tell whether the struck worker itself wanted a moved file, since an attempt that is handed back never starts its command.

**`test_ceiling.py` was bent.** In 86511cf3 the stakes' bound of 60 files became a bound on their rise, so any level would have passed. The cause was sound: requests had got a further 16th of the buffer.
The old bound is now held under the old allowance, and the new test also has a level, which is higher by just that 16th. Both fail if a plan does not inherit the ceiling:

| most files at stake, of 100 | as it is | with that bug | bound |
| --- | --- | --- | --- |
| requests may pass by a 16th | 57 | 65 | 60 |
| by an eighth, from 62 | 63 | 66 | 64, and never over 66 |

**`test_awaited.py` lost a scene.** In fe21a8c4 a crowd of requests with four files each got six. With four, no request now waits behind another's half-read tasks, so none was advised `suspend`, and the test failed for lack of its case.
With six, five are, so the new scene was needed. But the 75 requests of the old one still wait, and nobody checked their advice. That scene is back beside the new one.
The file's other changes add tests, turn an expected failure into a stricter test, and put the file in the way at its task's real name.

## The tests changed with the look before a removal

A third model, which had written none of them, read the older tests' changes in 3752c462, e57816fd, 104f7612, bcc7a3f0, 3ea444cd and 583b297e against the product's.

| Check | What had gone | Now |
| --- | --- | --- |
| "Intermediates kept" | The judge had the rule from before 583b297e. With a destination removed early, it failed the product for keeping delivered outputs, and it would have passed their removal | It demands that they stay until they are delivered again. A planted removal is caught |
| `test_folder.py`, a `collect` that a replacement stops | It was the only test of `collect --unreplaced` on real processes, and lost that step | A test of its own has it |
| `test_grid.py`, a late move at a redirector | The expected failure had any rival, and the passing test only one whose order names the late node. After a drain none did, and no known issue said so | [A bug, now fixed](bugs/drained-holders-late-move-replaces-file.md) |
| `test_lookout.py` | Where successors are lost, it counts tombstones, and no longer the outputs that the command names | It stays so. Tombstones are the stronger evidence, but the command's own count is now too high there, as [the costs](seen-before-removal.md#cost) say |

These are as strict as before:

- Dead folders in `test_lookout.py` now lose their files. Before, only their marks changed, and a whole copy of a folder is no reason to keep anything. `test_a_collect_goes_on_at_a_copy_of_its_folder` has that scene.
- `Destinations._seen` counts only the outputs that an order asked for, where it counted all at the place. Its planted bug is still "dropped unseen".
- `Looking` answers that every file is there, which is the harder case for tests that demand that copies stay.
- In `test_folder_doubts.py`, a share behind a link now has a real link. The empty folders that may not be made moved under `{task}`, since no others are made.
- The worker's bench waits 30 s for a warden, not 5, and demands the same empty scratch. `OWN_STATUS` reads the same process's count against the same limit.
- Two tests of the gateway set `CARTRIDGE_FRACTION` to 1 so that one cartridge can fill the limit. Their assertions are the same.

Two later changes were read too:

- **Seed 440128** no longer has to yield, so it may test nothing. The directed test that took over fails with the rule from before be317d83, which was run again.
- **Trials get 1,200 s of the clock, not 300.** No seed, fault or limit in virtual time has changed. A change that makes a trial up to four times slower would no longer be noticed there, so this was undone.
- **`collect_a_whole_redo`** [now waits for its `collect`](bugs/trial-ends-before-its-collect.md). All old files must still go, but within the trials' patience, and not by the first audit. No promise gives that time. The other changes of a0293efc follow a call's new shape, or add a case.

## Three later changes, read by a model that had written none of them

| change | verdict | how it was checked |
| --- | --- | --- |
| 48f5757d: two gateway tests set `CARTRIDGE_FRACTION` to 1 | As strict | No assertion changed, and each still fills all of `staged_bytes`, which one cartridge no longer can. With that limit doubled in the product, all four cases fail. The second test's alarms also rise at the real fraction, with two stuck cartridges |
| 2ebc024d: `Books.patience_s` judges a redo by its campaign's owner | As strict, and now as the manual has it | In 21 trials with groups, the old and the new judge agreed on all 96 campaigns that were no redo. Of seven redos, the new one was stricter for five, and looser for two, as it is for one whose campaign was assigned to a group that may yield |
| f9bad823: `test_ceiling.py` | As strict as before it was bent | The old bound of 60 files holds under the old allowance. With a plan that does not inherit the ceiling, both tests fail: 65 for 60, and 66 for 64 |

A further model read de378e2b, which makes the trials' `_stranded` follow 583b297e. It no longer demands that delivered intermediates go once their destination is removed, which was the bug, and now fails if they do. It was read, and not run against a planted bug.
