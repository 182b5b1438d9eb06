# Testing 0.4.0 and its fixes: the rate of finds, and what the fixes cost

## The rate

Each tester is a model that wrote none of the code. The kinds are model-labelled: A lost data, B rights, C a wrong result, E a hang or crash, F anything else.

| code | part | minutes | A | B | C | E | F | caused by a fix |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | clients' records against the promises | 42 | 0 | 0 | 0 | 6 | 5 | |
| 0.4.0 | `on_tape`, and TLS at tape sites | 42 | 4 | 0 | 3 | 4 | 5 | |
| 0.4.0 | failing disks, operators' tools | 40 | 6 | 0 | 2 | 0 | 2 | |
| the fixes | delivery and copies | 30 | 4 | 0 | 1 | 2 | 0 | 3 |
| the fixes | start gate, restore, rights, upgrade | 30 | 2 | 1 | 1 | 1 | 1 | 3 |
| the fixes | workers, client, inventories | 30, a third of them lost | 0 | 0 | 5 | 0 | 7 | 8 |
| the fixes | steps, requests, gateway | 30 | 0 | 0 | 2 | 2 | 1 | 5 |
| 7ed42123 | clients' records against the promises: 13,294 commits, 194 faults | 63 | 0 | 0 | 0 | 0 | 4 | not judged |
| 7ed42123 | operators' tools, disks, deliveries, the newest fixes | 64 | 4 | 0 | 2 | 4 | 4 | 2 |
| 7ed42123 | workers | about 3; it was cut off for the rest | 0 | 0 | 2 | 0 | 0 | not judged |
| the second fixes | restore, storage, cut-off workers | 33, half of them lost | 0 | 0 | 0 | 1 | 3 | 1 |
| the second fixes | verdicts, folders, `on_tape`, groups | 32 | 3 | 0 | 7 | 4 | 1 | 6 |
| the second fixes | `wait`, alarms, requests, the page | 32 | 0 | 0 | 0 | 4 | 3 | at least 2 |
| the second fixes | scans, inventories, libraries, caches, leases | 31 | 0 | 0 | 8 | 7 | 4 | 2 |
| d1300c77 | clients' records against the promises: about 280 faults, with power cuts | 63 | 0 | 0 | 0 | 5 | 5 | not judged |
| d1300c77 | workers and `map` | 60 | 0 | 0 | 12 | 3 | 4 | at least 1 |
| d1300c77 | operators' tools, connectors | 62 | 5 | 0 | 1 | 4 | 7 | at least 2 |
| the third fixes | tape, scans, the scheduler | 32 | 0 | 0 | 4 | 4 | 4 | 7 |
| the third fixes | deliveries, `collect`, restore | 37, most of them lost | 6 | 0 | 0 | 3 | 1 | 4 |
| the third fixes | workers and `map` | 34 | 0 | 0 | 7 | 0 | 5 | 11 |
| the third fixes | `wait`, the breaker, forecasts | 29 | 0 | 0 | 0 | 3 | 3 | 4 |
| ad5e1b6e | the fixes of those finds in workers and tape | 29 | 0 | 0 | 4 | 2 | 4 | 9 |
| 93b6c703 | clients' records against the promises: 20,314 commits, 290 faults | 55 | 1 | 0 | 1 | 0 | 2 | not judged |
| 93b6c703 | workers and `map` | 46 | 0 | 0 | 4 | 0 | 2 | not judged |
| 93b6c703 | operators' tools, connectors | 54 | 0 | 0 | 0 | 1 | 3 | 2 |
| the fourth fixes | removals | 29 | 4 | 0 | 0 | 0 | 1 | 1 |
| the fourth fixes | workers | under 30 | 0 | 0 | 1 | 0 | 1 | 1 |
| ea24c3dc | clients' records against 176 of the 272 promises: 42,428 commits, 590 faults | 57 | 2 | 0 | 2 | 0 | 1 | not judged |
| ea24c3dc | removals, backup, restore, upgrade | 34 | 3 | 0 | 0 | 1 | 1 | 2 |
| ea24c3dc | XRootD, scans, `on_tape`, repeats | 40 | 0 | 2 | 4 | 1 | 3 | 1 |
| ea24c3dc | workers, dispatch, `map` | 48 | 0 | 0 | 7 | 3 | 2 | 0 |
| the fifth fixes | XRootD, `--fetch --delete` | 16 | 0 | 0 | 0 | 2 | 4 | 4 |
| the fifth fixes | `map`, ROOT, groups | 25 | 0 | 0 | 8 | 1 | 7 | 13 |
| the fifth fixes | removals, groups, repeats | 17 | 1 | 0 | 0 | 2 | 1 | 3 |
| the fixes of those finds | removals | 26 | 2 | 0 | 1 | 2 | 0 | 2 |
| the fixes of those finds | `map` | 22 | 0 | 0 | 3 | 0 | 7 | 8 |
| the fixes of those finds | XRootD, and redirects at `rest` and S3 | 15 | 0 | 0 | 0 | 1 | 1 | 2 |
| the last fixes | a removal's time limit, an upgrade and a restore | 15 | 2 | 0 | 0 | 0 | 0 | 0 |
| the last fixes | four cures in dispatch, of which two were then dropped | 15 | 0 | 0 | 0 | 2 | 1 | 3 |

So 19 of the 30 finds in the first fixes were made by those, each of which had passed its test and its script. In the second fixes it was at least 11 of 45. In the third and those after it, it was 35 of 50. In the fifth and those after it, it was 35 of 48.
The rate has not fallen. 20 of those 35 came from four rounds of patches to what `map` sends, and most of these were then undone. Those eight testers had 25 to 30 minutes, and stopped early.
Many regressions came from guesses about others' programs: the text of scripts, stages' files, `xrdfs`, and which name is a link.

The 208 scripts of the known bugs, without the long scrub, were run once at 89b57a47, with their triggers: 197 hold, 6 show their bug, and 5 cannot set up.
The six are Bash's four rules, `dead-rack-bars-restart-with-five-witnesses` and `restore-repeats-alarm-under-new-id`. The five are those at the end, and `paused-campaigns-room-stops-another-unseen`, which had too little staged at a load of 100.

At 71a7a2c1 they were run again, the scrub too, at a load of about 100. Five show their bug: three of Bash's rules, and the two named above. The four ported ones cannot set up.
Nor could `new-pilots-cut-short-the-wait-for-workers`, which held when it was run again. All others hold. Their controls were run at c3129d07, where only `dead-rack-bars-restart-with-five-witnesses` failed and `cut-upload-removes-delivered-file` could not set up.
The older `scale/repack-breaks-large-inventory` can no longer set up, since a move with no checksum is refused. The test in [its entry](bugs/repack-breaks-large-inventory.md) stands for it.
A clients' record at 71a7a2c1, of 332 campaigns, 4,719 commits and 36 faults, passed all 196 kinds of check. Its tester had loosened some of those after false alarms.

## What went wrong

- **A script counted a refusal as a cure,** [again](bugs/third-copy-listing-is-refused.md).
- **Mending by itself is dangerous.** A log that is rewritten from memory [destroyed the current one](bugs/stop-overwrites-the-folder-put-back.md), and a group that is formed again [superseded a good sum](bugs/retry-dissolves-a-full-group.md).
- **Two bugs were recorded as fixed whose scripts still failed,** and [one "regression"](bugs/map-gives-up-on-run-of-bad-files.md) had never been fixed. A unit test had stood in for the script.
- **Nine suites at once prove little.** At a load of 200, with half of the CPU stolen by the host, 12 trials met pytest's 300 s, and that crashed pytest. One of them took 113 and 121 CPU-seconds on the two releases, side by side, so nothing had slowed. The limit was raised to 1,500 s for two full runs, and then put back.

## What the scheduler's fixes cost

0.4.0 and the fixes to requests, seats, budgets and second copies were run on the same quiet 32-core machine, by the commands of docs/reference/performance.md. The simulator repeats exactly, so each ran once.

| | 0.4.0 | fixed |
| --- | --- | --- |
| `dominoes`, days | 42.93 | 43.17 |
| the four crowds: days, mounts and waits | | the same |
| 100 random sites, days over the bound: mean, median, worst | 1.158, 1.109, 1.95 | 1.158, 1.109, 1.89 |
| site 10042: days, longest wait in hours | 23.86, 11.0 | 24.04, 9.2 |
| sites 10040 to 10047 otherwise | | the same |

The referee still finds requests queued too long on 10042. What the fixes cost in real bytes, deliveries and commits a second has not been measured.

The second fixes were measured at 5f0853e8. All 22 workloads meet their targets, `helix` takes 67.38 days, and `dominoes` 42.95. `analysis` and `monday` are unchanged.

| | before | after |
| --- | --- | --- |
| `picks`: p99 and longest wait, minutes | 25.4, 41.7 | 25.8, 43.6 |
| `deluge`: days of `reco` | 6.19 | 6.17 |
| site 10042: days, longest wait in hours | 24.04, 9.2 | 23.84, 11.5 |
| site 10044, likewise | 24.32, 236 | **28.11, 293** |

The manual gave 10 h for 10044, but 0.4.0 too takes 236: its [stakes reach their ceiling](bugs/stakes-fill-the-buffer.md). The further 3.8 days came with the four fixes up to 1c7ce1eb, and no later one changes them.
With no interrupting of long orders it takes the same 28.11 days. With a flood's lateness counted again it takes 31.66. With slots given as before, the run had not ended after five minutes.
So small changes move this site by days either way, and the cure must lie in the ceiling.

The lab's `pause 1` was run once, at a load of 80. It now came to rest, but the sharer then took about 165 s to end, where 120 are allowed. It has not been run on a quiet machine.
Site 10021 did not end within 38 CPU-minutes, and 0.4.0 was as slow over its first five days. The 100 random sites were not run again.

The third fixes were measured at b6b7d2c5. All 22 workloads meet their targets, `helix` takes 67.38 days, and the 100 random sites 1.157 times their bound. Their rivals were not run again.
Shortly before it, site 10044 took 23.35 days, with waits of up to 15 h. Site 10021 did not end within 25 CPU-minutes. [The lab's `pause 1`](the-labs-pause.md) still fails.

| sites 10100 to 10199 | d1300c77 | with [the two leaks mended](bugs/new-plan-lifts-the-ceiling.md) |
| --- | --- | --- |
| over 600 CPU-seconds | 5 | 2 |
| requests queued too long, each site with a pool that is down for days | 4 | 4 |
| of the 95 that both ended: mean days | 21.42 | 21.39 |
| of those, with a wait of over a day | 18 | 16 |

## Older tests that changed

The testers read each change to an older test in their part, and so did [a reviewer](review-of-loosened-tests.md). These ask for less, or for something else:

| test | change |
| --- | --- |
| the window in `trials/test_deliveries.py` | a fixed redo and `collect` stand in for one that had to be drawn in 20 seeds |
| the gate model's liveness | asks for no start with just half of the witnesses, which was the bug |
| a drain in `cli/test_nodes.py` | changes the witnesses first, as the product now demands |
| the twin that takes over in `test_roster.py` | was expected to fail, asked for the bug, and is replaced by its opposite |
| requests behind half-read tasks, in `test_awaited.py` | has six files a request, since with four none now stands at the ceiling |
| a long notice | runs in one process, since its URL is now refused |
| grouped digits in `test_document_everyday.py` | its table ends in a newline |
| the scratch in `test_function.py` | ignores files at its top |

## Scripts that give no verdict now

Four can no longer set their scenes up, and each has been ported to a test that its entry names: `cut-upload-removes-delivered-file`, `even-witnesses-serve-old-catalog`, `repairs-fill-the-disk-and-node-cannot-start` and `partial-results-hide-failed-fetch`.
The older `hung-disk-stops-all-repair` now fails, though its repair works: it wants a needed witness to be `drained`. It has [been ported](bugs/hung-disk-stops-all-repair.md) too.
