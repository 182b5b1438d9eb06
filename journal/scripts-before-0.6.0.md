# The testers' scripts before 0.6.0

**Problem.** The testers' 522 scripts had not run as a whole since 0.5.0, and much was redesigned since. They ran on `81d249f5`, those about lost data and wrong results first.
The machine was shared, at a load of 150 to 250 on 32 cores.

**Result.** 510 ran, and 461 held at once. None of the other 49 showed a new loss of data or a new wrong result. The 25 scripts of grouping, storm and services also hold with `--control`.
Time ran out for 12: the 9 of scale and growth, and `k32-held-tasks-stop-sharer`, `rolling-upgrade-kills-followers`, `two-paused-nodes-outputs-called-lost`.

## As on 0.5.0

- **26 ask for a replaced contract, or cannot set their scenes up.** [Tests stand for them](older-scripts.md).
- **Four more were ported for 0.5.0:** `cut-upload-removes-delivered-file`, `even-witnesses-serve-old-catalog`, `repairs-fill-the-disk-and-node-cannot-start` and `partial-results-hide-failed-fetch`. Their entries in [bugs](bugs/README.md) name the tests.
- **Four show known issues:** `dead-rack-bars-restart-with-five-witnesses`, `r24-power-cut-needs-operator`, `r20-paused-campaign-stops-sharer` and `restore-repeats-alarm-under-new-id`.
- **`failed-substitution-commits` still commits a cut output.** Its campaign has one task, with a cut input. That is [the first case that no rule can decide](cut-outputs.md#what-no-rule-can-decide).
- **`one-owner-fills-output-area`** [sets no group's limit](fixing-bugs.md). It says the same on 0.5.0. `test_a_group_stops_at_its_limit_and_goes_on_as_it_deletes` sets one.
- **`dropped-restore-comes-back`** needs a restore that no witness hears of, but `restore` tells the stopped witnesses on its machine. It says the same on 0.5.0. `test_a_restore_that_no_witness_heard_of_holds_unless_it_is_overtaken` has the scene.

## Changed since 0.5.0

A *copy* is the script with the one change that is named. The scripts themselves were not changed.

| script | why it is not set up | what stands for it |
| --- | --- | --- |
| `repeated-redo-has-no-claims`, `r25-new-leader-reads-nothing` | `{input}` is refused for a task with several inputs | Copies with `{input0}` hold, on `e8e73232` |
| `r03-old-disk-copies-deleted`, `r04-queued-campaign-has-no-claims` | The same | They are known issues, and `tests/open_bugs` has them |
| `cache-keeps-lost-write`, also its control | It waits for 120 MB to be staged under a cap of 200 MB, with no worker. A campaign that cannot run may now hold half | A copy with a cap of 600 MB holds. So does a copy that does not wait |
| `rucio-register-stops-after-collect` | `carousel register` has replaced the example | `test_rucio_lists_exactly_the_outputs_that_stand` |
| `snakemake-example-fails-whole-batches` | The plug-in has replaced the example | Nothing. The plug-in has no batches of tasks |
| `paused-campaigns-room-stops-another-unseen`, also its control | It waits for a campaign with one slot to stage 280 kB. [Drives now work](../docs/concepts/scheduling.md#whom-the-drives-work-for) only for workers that could use more files, and 80 kB were staged | `test_room_that_a_paused_campaign_keeps_is_named` |

`idle-pilots-use-up-a-nodes-descriptors` is the only script that imports a name which the later renaming changed. A copy with `carousel.transfer.channel` holds.

## The machine

| script | first run | further runs |
| --- | --- | --- |
| `rotten-ledger-kills-leader` | 168,000 files were not written in its 120 s | It holds, and so does its control |
| `site-without-checksums-serves-nothing`, `expired-proxy-leaks-pins` | The stand-in site lacked `xrdfs`. Both also failed on 0.5.0 | Both hold with `xrdfs` on the `PATH` |
| `new-pilots-cut-short-the-wait-for-workers` | A worker missed the script's window of 2.9 s | Three more misses, and one run that holds. The control holds. On 0.5.0 two runs held, and one repeated its attempts |

The last script has no firm verdict at this load. `tests/core/tasks/test_workforce_failover.py` has its scene on a simulated clock.
