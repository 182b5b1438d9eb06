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
