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

So 19 of the 30 later finds were made by fixes, each of which had passed its test and its script. Nobody has yet attacked the fixes of those.

## What went wrong

- **A script counted a refusal as a cure,** [again](bugs/third-copy-listing-is-refused.md).
- **Mending by itself is dangerous.** A log that is rewritten from memory [destroyed the current one](bugs/stop-overwrites-the-folder-put-back.md), and a group that is formed again [superseded a good sum](bugs/retry-dissolves-a-full-group.md).
- **Nine suites at once prove little.** At a load of 200, with half of the CPU stolen by the host, 12 trials met pytest's 300 s, and that crashed pytest. One of them took 113 and 121 CPU-seconds on the two releases, side by side, so nothing had slowed. The limit was raised to 1,500 s for two full runs, and then put back.

## What the scheduler's fixes cost

0.4.0 and the fixes to requests, seats, budgets and second copies were run on the same quiet 32-core machine, by the commands of docs/performance.md. The simulator repeats exactly, so each ran once.

| | 0.4.0 | fixed |
| --- | --- | --- |
| `dominoes`, days | 42.93 | 43.17 |
| the four crowds: days, mounts and waits | | the same |
| 100 random sites, days over the bound: mean, median, worst | 1.158, 1.109, 1.95 | 1.158, 1.109, 1.89 |
| site 10042: days, longest wait in hours | 23.86, 11.0 | 24.04, 9.2 |
| sites 10040 to 10047 otherwise | | the same |

The referee still finds requests queued too long on 10042. What the fixes cost in real bytes, deliveries and commits a second has not been measured.

## Older tests that changed

The testers read each change to an older test in their part. These ask for less, or for something else:

| test | change |
| --- | --- |
| the damaged database in `test_keeper.py` | allows a third copy of large outputs, which now survive their database |
| the window in `trials/test_deliveries.py` | needs a collected file in one of 80 seeds, not 20 |
| the gate model's liveness | asks for no start with just half of the witnesses, which was the bug |
| a drain in `cli/test_nodes.py` | changes the witnesses first, as the product now demands |
| the twin that takes over in `test_roster.py` | was expected to fail, asked for the bug, and is replaced by its opposite |
| a long notice | runs in one process, since its URL is now refused |
| grouped digits in `test_document_everyday.py` | its table ends in a newline |
| the scratch in `test_function.py` | ignores files at its top |

## Scripts that give no verdict now

Four can no longer set their scenes up, and each has been ported to a test that its entry names: `cut-upload-removes-delivered-file`, `even-witnesses-serve-old-catalog`, `repairs-fill-the-disk-and-node-cannot-start` and `partial-results-hide-failed-fetch`.
The older `hung-disk-stops-all-repair` now fails, though its repair works: it wants a needed witness to be `drained`. It has [been ported](bugs/hung-disk-stops-all-repair.md) too.
