# The manual's tables, with the steering

The tables of [performance.md](../docs/reference/performance.md#scheduling) were all the old scheduler's. They were measured again while the steering's rules were still changing, so no one commit has all the results.

| Runs | Code |
| --- | --- |
| Helix in full | With batches, and before the changes for mount rules and relief |
| `helix`, `tight`, `stalled`, and the requests | `5a3c4f27` |
| The other workloads | As `5a3c4f27`, but before the changes to shares and to the reserves of room |

`late`, `slow` and the random sites were not run.

## The misses

| Workload | Result | Target | 0.4.0 | What is known |
| --- | --- | --- | --- | --- |
| `scattered` | 76.7 days | 73 | 71.8 | It takes 81,584 mounts. Mounts and moves have 13% of the drives' time |
| `urgent` | 69.2 days | 68.3 | 68.1 | It takes 11,910 mounts, nearly two for each cartridge. The urgent campaign ends 4 days sooner than before |
| `nights` | 43.4 days | 42.5 | 41.2 | A stalled campaign's debts are dropped each night |
| `conditions` | `reco` ends on day 27.3 | 27 | 26.3 | Not traced |

`dominoes` meets its target, but its `reco` ends on day 38.5. That was day 33.5 before the changes for mount rules and relief, and day 30.1 in 0.4.0.

## Requests and random sites in 0.4.0

These are the figures of the scheduler that the steering replaced. A rival's are in brackets.

| Workload | `reco`, days | `calib`, days | Median wait, minutes | p99 | Largest |
| --- | --- | --- | --- | --- | --- |
| `analysis` | 6.63 (6.59) | 2.06 (6.52) | 11.7 (11.5) | 20.9 (20.8) | 35.2 (34.1) |
| `picks` | 5.15 (5.08) | 2.16 (5.03) | 9.7 (9.3) | 25.4 (26.3) | 42.3 (44.7) |
| `monday` | 4.39 (4.34) | 1.62 (4.30) | 47.5 (44.8) | 191 (185) | 210 (199) |
| `deluge` | 6.17 (6.25) | 1.93 (6.19) | 11.7 (11.5) | 20.2 (20.2) | 27.4 (26.2) |

The waits of `deluge` are those of the groups beside the flood. The flood's own are four to five days, within 3% of the rival's.
No request is refused, and the referee finds no violation. The p99 stretch on `picks` is **2.4**, as is the rival's, against a target of 2.
On the large VM under load, `picks` takes 3.0 CPU-minutes, `analysis` 3.5, `deluge` **5.5** and `monday` **6.3**, against a target of 5.

`python bench/compare.py 10040-10047` adds 300 requests, many with several inputs a task, to each of eight random sites. All finish.
The median wait for tape is 0.2 to 0.4 h. The longest is at most 2 h on six sites, 7 h on 10042, and 15 h on 10044, which guided the tuning. Requests that had no workers are left out.
On 10042, **requests stay queued for longer than the referee allows**, while a three-day outage of their pool [leaves no room for them](bugs/workerless-requests-take-the-last-room.md).
Of the fresh sites 10200 to 10299, 94 ended in the time given, and 2 of those have that violation. Their longest waits have a median of 4 h, but **17 are over a day, and one is 20 days**.
Three were cut off at 1,500 CPU-seconds, and three sooner.

Site 10234 [clogs](bugs/scattered-requests-clog-linked-campaigns.md) on day 8: it reads **510 files a day, not 2,630**, and under 1,000 until day 24, where the run was stopped. Its productions alone would read 1,500. Sites 10224 and 10236 slow down too.

Site 10021 has a tight buffer and a chain of tasks over the whole archive. In 0.4.0 it ends in 37 days, and its requests [wait](../docs/reference/known-issues.md) for **a median of 6 days, and up to 32**, and one is queued for too long.

`python bench/compare.py 6100-6199 --no-deadlines --limit 400` runs 100 sites that mix layouts, linked tasks, pools, arrivals and sickness. Its *rivals* are
release 0.1.0 and the policy in `bench/model`, cut off at 120 and 90 CPU-seconds. All 100 finish with no violation, and each has a rival's result.

| Days, divided by | Geometric mean | Median | 90% | Worst |
| --- | --- | --- | --- | --- |
| the best rival's, on each site | 0.993 | 1.003 | **1.037** | **1.27** |
| the referee's bound | 1.16 | 1.11 | 1.33 | 1.87 |

The target is at most 1.03 times the best rival on every site, and **13 sites miss it**. The worst are 6115, 6152 and 6167.
