# Review of the tests changed between d2cb9270 and 0.6.0

A model that wrote none of the changes read every change to an existing file of `tests` and `checker`, and to `bench/referee.py`, from d2cb9270 to 81d249f5 and from e2b7deb6 to f7781b87.
It also read the changes to the approvals' trial, which is a new file. It ran only the tests that it changed.

## Looser, and now strict again

| Check | What it would have missed | Now |
| --- | --- | --- |
| `test_pins.py`, a delete that the leader never confirms | Releases went from the storage node to the tape service, so "releases nothing" could no longer fail there. The new test of the leader's proof tries only the outbox. A replaced leader could have had a claimed file released, and read from tape again | `test_needs.py` demands that such an answer waits for the log. With the answer sent at once, it is the only test of that file that fails |
| `test_pins.py`, a second pin | The assertion that the end of a move or a mirror releases nothing was dropped, and nothing took its place | `test_moves.py` asks the leader after every step of a move, and catches a planted bug. `test_mirrors.py` asks as a mirror goes; no bug was planted there |
| The trials' `Checker.promoted` | A promoted mirror passed for a copy that an old disk had brought back. So the leader could delete it under a claim, if its file was linked | It is only exempt from the log's list of copies. 24 trials, with 32 promotions, pass |
| The approvals' trial, after seed 40 | "`wait` ends" became "`carousel trial` ends". The product's own function says which trials are stuck, and no test bounded their number. Seed 40 was in no test, and is no longer stuck | The tests' twelve seeds, and seed 40, must have no stuck trial, which is the old rule. `bench/trials.py --approvals` still excuses them, as the known issue does |
| `test_rucio.py` (deleted with its example) | It was the only test of `--under`. With routes, Rucio could have got the wrong place's files | `test_registration.py` has that case |
| The checker's `streams` | It now counts a change of cartridge as work, and so does its new test in virtual time. A failover that cut every visit short would pass both | `test_mounts_at_failover.py`: twenty failovers cost no mount and no read. No bug was planted |
| `test_schemas.py` | Its cases now edit lists of fields. None showed that a newly declared record is found | A new record needs a mark, or both numbers |
| `site/test_site_buffer.py` | It left every hidden file out of the cap and the leftovers, for the sake of one folder | It leaves out that folder alone |
| `test_node_tokens.py` | The date ran with the monotonic clock, so the minute of trust could have been counted by the date | The date stands still |

All of these pass, so no product bug came of them.

## Still looser

- **The lab `drives`** failed `streams`, and then [its workload changed](drives-at-a-failover.md): tape runs at 10 times its speed, not 400, and drives read 50 kB/s, not 200. The reason is sound, since a failover stood for 47 minutes. But the product did not change. The drives of a library with mounts of under 5 s can still pause at a failover, and no test shows that now.
- **`plan`** is within 5% in two simulations of six. The other four are strict expected failures, which fail for real outside the range or past 30%. That is stricter than at d2cb9270, and looser than in 0.5.0. The known issues have it.
- **`test_why.py`, site 4105** is a strict expected failure again, for a useless pool, which the known issues have. The mark would also hide a remedy that `why` omits there. A run to split the two did not end in time.
- **`test_awaited.py`, `a_third_campaign_bars`** writes the refusal into the steering's books by hand. It tests the view, but not that the steering ever bars a sharer in that scene.
- **`_may_undo`** has the same nine cases, and seven now use the routes' own signatures. For `inventory` and `submit` the test supplies the subject, so a route that gave another subject would pass.

## Changed for a sound reason

- **Roles.** Owners and operators may read staged files and open a link, for `get`. Readers and the viewer are still refused. `test_downloads.py` shows that the link serves only the caller's own download. An owner may read any staged file, as `get` would give any file. The table of tokens in the manual lacked the operator's new right.
- **Schemas** may grow without a new version, for rolling upgrades. A field that is stored needs a mark, and a field with no default, a moved one and a removed one still need the numbers. The pins of earlier releases allow no growth.
- **The referee's serpentine bound** is lower only for a head exactly on the middle of a wrap, and beside empty files. It was too high there, and each case has a test.
- **`test_own_modules.py`** now demands a refusal for a function that reads a clock's or a random value, which used to pass. Two expected failures, both wrong answers, became plain tests.
- **`test_bash_rules.py`** demands that a skipped command fails its attempt, even where the script hides the message. One line that used to count as sound is so refused. The rule needs x86-64 and a Bash that is linked dynamically, so [other machines lose](skipped-commands.md) the check of arithmetic. The manual says so.
- **A worker with Landlock alone** now refuses a writable site's disk. The test also tries `chmod` and a second mount.
- **`test_usual_failures.py`**: a new revision no longer starts anew, since that excused cut inputs. **`test_function.py`** has one more sample.
- **`test_awaited.py`** asks `why` once a drain has ended, within 500 s.
- The Snakemake example's two tests went with its code. The plug-in has its own. The test of the cursor moved to `test_campaigns_cursor.py`.

## As strict, or stricter

- `no_rereads` needs a fault of every node that held the file, and counts mirrors. Ten new records test it. The trials count a whole mirror in reach as a reason against a read.
- The test of cached inputs counts the sums that are begun, and still demands one sum, and that rot is found. `test_private_copies.py` counts copies where the worker takes them over.
- Notices end with the cluster's label. `test_survey.py` compares the whole text.
- `test_blame.py` allows 16 further tries, as before. Its planted bug follows the new code. Eight expected failures of blame became plain tests.
- `ignores_started_tasks` plants a narrower bug, which is harder to catch, with the same seeds and words.
- `test_no_file_is_recalled_while_the_list_cannot_be_written` blocks the folder while the service is stopped, since the service now makes the folder as it starts. Its assertions are the same.
- A changed large output now has the same adler32 as the original, and must still be refused.
- The forecasts' tests, `test_arity.py`, `test_filters.py` and `test_ceiling.py` are stricter. The other files only add cases, or follow new names.
- The lab `rolling` keeps its three faults, and also checks that no process has ended.
- `tests/slow.txt` only sorts tests into two tiers.

## The rows of [the last review](review-of-tests-with-the-steering.md)

Each restored test was found in the changes. These rows are still open, in part:

| Row | What is left |
| --- | --- |
| The forecast | `plan`, as above |
| `without_mirrors` | Mirrors that come and go within the allowed number are not bounded. They cost no read from tape |
| `hot_file` | `partial` still strikes with or without a mirror by chance. This review saw no verdict of `aimed` or `partial` |
| The two tests of new plans | The bound of 66 files is waived with 20 requests. Only the rise is bounded there |
| `do_not_stay_queued` | The bound is 4,500 s, and 0.5.0 takes 3,000 |
| The five scenes | `a_third_campaign_bars`, as above |
| `trusts_the_disks` | A failover still does not ask every node for every output. The weaker checksum is mended |
| `test_why`, site 4105 | It is an expected failure again |

## Not read

The tests that were only added, and most of the product's changes. The proof of the serpentine bound was not checked.

## After the review

`test_a_storage_node_may_return_with_files_that_were_deleted` failed once in its own helper, after the product had passed its checks. The old disk brought back a mirror, and a trace has no rows for a mirror.
The helper now borrows the rows of the file's first read. The faults and the assertions are unchanged, and the record that had failed passes them. No second reader has seen this change.
