# The lab, the trials and the testers' scripts on the fixed code

All of this ran on one 32-core machine that other work kept at a load of 40 to 80, so the timed checks had less than the cores that they ask for.

## The lab

Sixteen parts ran on `440a79b` with seed 2702, two at a time, and made 193,382 commits. No run deleted a claimed file, lost an output, committed a wrong one or passed the cap.

| parts | broken | what we know |
| --- | --- | --- |
| `aimed`, `backup`, `crashes`, `crowd`, `dcache`, `drives`, `five`, `partitions`, `relays` | nothing | |
| `partial` | `in_time`, only under `overload`: 7 s with no commit, and a `status` of 20 s | Its two cores also had other work |
| `everything` | `resumes`: up to 11 s | Its three long gaps fell within the `overload` of `partial`, which [struck both labs](replaced-tests.md#after-the-lab-and-fresh-seeds) |
| `storm` | `resumes`: 10.5 s and 6 s after one kill | Not traced. The load was near 80 |
| `productions` | `steps`, `frees_outputs` | [The harness](replaced-tests.md#after-the-lab-and-fresh-seeds) let outputs be dropped before their step was in |
| `flaps` | `no_repeats`: 191 attempts ran again | In the first fault, while the 72 workers were still joining. Not traced. Seed 2703 on `d6c91ec` kept every check |
| `stalls` | `delays_only_the_linked`, once | See below. Seed 2703 on `d6c91ec` kept every check |
| `pause` | `complete`, and so `books` and `removal` | The scene gave up after 400 s in which commits had not stopped. Seed 2703 on `d6c91ec` broke only `delays_only_the_linked`, as seed 2704 does on `e457525` |

On `d6c91ec`, `everything` and `productions` kept every check with seed 2703. A seed that passes does not explain one that failed. On `47cb617`, with seed 2701 and a load of 100, `upkeep`, `others`, `storage`, `outages`, `reads`, `outputs`, `retries`, `eos` and `troubles` kept every check.
They were not run again.

### A crawl beside a stalled campaign

Three runs had 30 s with under four commands running, while tasks waited that nothing links to the stalled campaign. In `pause`, starts fell from about 12 a second to 8 and came back, and never stopped.
The stalled campaign and those that share its files hold ever more of a 12 MB buffer, and the load was not to blame: [it had three causes](bugs/crawl-beside-stalled-campaign.md).

## Trials and schedules

On `d6c91ec`, 250 fresh seeds of the plain trials passed, 250 with `--changing` and 100 with `--steps`, all from 88,100,000. Of some 900 on earlier commits, [one failed](bugs/withdrawn-bytes-count.md).
On `51e0593`, 1,000 plain seeds passed and 1,000 with `--changing`, from 91,000,000. Two of 500 with `--steps` failed, through [a fault of the simulated owner](bugs/seed-91100195.md).
On `427b21b`, 1,000 plain seeds, 1,000 with `--changing` and 300 with `--steps` ran from 93,000,000, and [one failed](bugs/seed-93200070.md).

On `427b21b`, `bench/schedule.py` and `--hard` met all 22 targets on seed 1.

## The testers' scripts

| scripts | with their triggers | controls, on `f24c93a` |
| --- | --- | --- |
| the 240 small ones | on `427b21b`: 230 hold, 5 show known issues and are in `tests/open_bugs`, and 5 [no longer reach their fault](fixing-bugs.md#scripts-that-no-longer-reach-their-fault) | 236 hold, and 4 of those 5 cannot be set up |
| the 7 at Helix's size | on `f24c93a`: all hold | all hold |
| many-campaigns | on `51e0593`: it holds, in 26 minutes, which is past the runner's limit | it holds |

## A tester's own checker

A model tester checked its record of 14 runs on `0026f74`, with 319 faults and 32,229 commits. It found no lost data, one wrong count, one wrong size and one hang, which are fixed.
Copies that go as their nodes come back, a `status` that hangs at a rejoin, and storage nodes that run out of memory did not show, on one machine and with 100 workers at most.

Another extended that checker, and ran it on `f24c93a`: 7 runs with about 350 faults and 17,000 commits, and 78 power cuts during moves. Those broke no safety promise; [a failed fsync](bugs/failed-fsync-of-staged-copy.md) did.
It does not judge the gateway, object stores, security, notices or restores.
