# Figures of the first release

These are the measurements that the manual gave at `25bf687`, release 0.1.0, in its own words: "now" and
"here" mean that time. The scheduler, the layout of the core, the judging of peers, delivery and large
transfers have been replaced since, so **none of this describes today's code**.
[docs/reference/performance.md](../docs/reference/performance.md) has what does. They are kept for their methods, and as
something to compare a new run with. Run their commands in a checkout of `25bf687`, or of the revision that they name.

## Commits

The coordinators' figures are from 32-core AMD EPYC VMs with 125 GB and Debian's Python 3.11.2. Each
ran every process of a benchmark and nothing else, but their hosts have other tenants, and like runs
differ by 20%. A Python built without optimizations is slower.

`bench/coordinators.py` runs three real coordinators, with etcd, three witnesses, fsync and tokens,
on loopback. Load generators play the workers, 12 storage nodes and the tape service, and move no
bytes. A commit's **wait** runs from the end of its task until its worker hears the verdict, so it
includes up to 80 ms for which a worker holds a report back. Afterwards every acknowledged commit is
looked up in the manifest. None was wrong in any run here. Every run has a fresh seed.

1,000 connections with skewed slot counts, 200,000 slots and 2 million files, with 20,500 results
offered a second, over TLS. Ten runs of `67b411f` on two VMs, three of them in turns with Dask.

```
python bench/coordinators.py --warm-up 20 --seconds 25 --rate 20500 --processes 8 --tls
python bench/dask_tasks.py --tasks 30000
```

| | worst | median | best |
| --- | --- | --- | --- |
| commits a second | **19,021** | 20,492 | 20,782 |
| median wait, ms | 1,668 | 156 | 113 |
| p99 wait, ms | **3,212** | **574** | **291** |
| leader's cores | 1.02 | 0.96 | 0.91 |
| Dask's no-op tasks a second, which it does not store | 1,694 | 1,767 | 1,828 |

The target is 20,000 a second with a p99 under 250 ms. **Nine runs reach the rate, and none the p99.** The three beside
Dask made 10.8, 12.2 and 11.1 times its rate. The p99 depends on the VM: it has held almost only where this
load took under 0.9 of the leader's core
([every series](leader-throughput.md#the-same-load-on-other-machines)). With more than 64 workers the
followers carry their connections, which takes each follower 0.7 cores.

**There is little headroom.** Overloaded, on a faster VM and an earlier revision:

```
python bench/coordinators.py --warm-up 15 --seconds 15 --rate 36000 --tls --files FILES
```

| files | commits a second, by run | p99 wait, s |
| --- | --- | --- |
| 2 million | 19,806; 23,450; 20,468 | 5.7; 2.0; 4.9 |
| 20 million | 23,747; 24,346; 20,193 | 2.5; 3.3; 4.5 |

No growth in a commit's cost shows from 2 to 20 million files, though this spread could hide 20%.
At 20,500 a second, 1,000 workers that start together connect in 8 to 11 s.

## A coordinator with Helix in full

20 million files, 29 million open tasks, 20,000 slots and 5,000 commits a second, which is 500 times
what Helix needs. Two runs, with TLS. Memory is the larger run's peak, in GB, on the leader's machine.

```
python bench/coordinators.py --files 20000000 --slots 20000 --rate 5000 --warm-up 10 \
    --seconds 15 --commands --more 2 --failover --tls
```

| | seconds | p99 wait meanwhile, ms | leader | bulk process | both, with etcd | mapped |
| --- | --- | --- | --- | --- | --- | --- |
| steady | | 118; 124 | 2.1 | | 2.2 | 1.5 |
| `inventory add` | 35; 29 | no load yet | 0.9 | 5.3 | **5.4** | 0.8 |
| `plan` of 20 million tasks | 30; 30 | 125; 127 | 2.2 | 1.7 | 4.0 | 1.7 |
| `status`, which carries `why` | 0.020; 0.027 | | | | | |
| `story` of a task or a file | 2.8; 2.7 | 122; 119 | 2.2 | 0.4 | 2.7 | 1.7 |
| `cancel --dry-run` | 0.2; 0.2 | 237; 260 | 2.3 | | 2.4 | 1.7 |
| `manifest` of 20 million tasks | 16; 16 | 124; 127 | 2.4 | 1.9 | **4.3** | 1.7 |
| `audit`, with no disks to look through | 0.6; 0.6 | 468; 474 | 2.3 | | 2.4 | 1.7 |
| `submit` of 20 million tasks, straight after that | 18; 19 | **373; 333** | 3.0 | 1.6 | 4.0 | 1.9 |
| another, making 68 million open | 19; 18 | 127; 136 | 3.7 | 1.6 | 4.1 | 2.5 |
| steady again | | 117; 123 | 3.6 | | 3.8 | 2.8 |
| the longest gap in commits when the leader is killed | 1.6; 1.5 | 2,170; 2,395 | | | | |
| restarting it, until it has caught up | 15; 9 | | | | | |

- The first three memory columns are anonymous memory. Mapped pages are the inventory, task lists
  and libraries, which the kernel can drop at the price of speed. A bulk process maps the same
  files, and may touch more of them, up to their 3 GB or so. That was not measured.
- Counting mapped pages, the leader's machine holds 3.7 GB in a steady state and 6.6 GB with
  68 million tasks, within the targets of 4 and 8. **Bulk work at Helix's size passes 4 GB**, at
  about 6 GB.
- **The first submission misses the p99 of 250 ms,** probably because the `audit` before it holds back
  some 2,000 commits that are then counted here. In one run without `--commands`, the two submissions
  took 19 and 20 s, with p99 waits of 106 and 136 ms.

## Whole system

Rehearsals, with every node real: 1,000 workers with 20,000 slots, three coordinators
and six storage nodes, on Debian's Python. Each is one run on a fresh seed, on 14 cores of a VM whose
other cores were busy. The referee found no violation in any.

### Ten weeks in 98 minutes

Half-way through, the leader, a storage node and a tenth of the workers are killed together. They return
30 s later, which is eight hours of the scenario. This run is of revision `67b411f`.

```
python bench/workloads.py helix helix --files 20000000 --seed 3001
carousel rehearse helix --time-scale 1000 --storage-nodes 6 --worker-processes 10 --trace trace \
    --fault 50:kill:leader:30 --fault 50:kill:s1:30 --fault 50:kill:farm0:30
python bench/referee.py helix trace
```

| | |
| --- | --- |
| tasks committed | 29,002,460, at 4,950 a second |
| days | 67.86, against a bound of 66.74 |
| efficiency | **0.9835**; the target is 0.953 |
| reads of each file; attempts at each task | 1.007; 1.023 |
| release lag | 0.17 s at p99; 30 s at most, the length of the outage |
| outputs | every checksum checked, and both copies of 3 million read back |

A new leader orders no reads while a storage node is away and not yet written off. At this scale the drives
therefore stand for the whole outage, which costs about 0.35 days.
With its preparation and checks the run takes two hours and about 40 GB of disk.

### Faster still

A million files. The first row is of revision `b338d18`, on 14 cores; the next two of `8c8bff1`; and the last
two of `a41738e`, on 22 to 24 cores. Every output was read back.

```
python bench/workloads.py helix helix --cartridges 300 --seed SEED
carousel rehearse helix --time-scale 1000 --storage-nodes 6 --trace trace
python bench/referee.py helix trace
```

| time scale | commits a second, on average | days | days in `carousel simulate` | release lag p99 |
| --- | --- | --- | --- | --- |
| 1,000 | 4,555 | 3.85 | 3.9 | 0.28 s |
| 1,500 | 6,466 | 3.70 | 3.69 | 0.15 s |
| 2,000 | 8,661 | 3.78 | 3.71 | 0.17 s |
| 3,000 | 13,355 | 4.00 | 3.96 | 0.29 s |
| 4,000 | 16,282 | **4.15** | 3.68 | 0.29 s |

3,000 is the highest that ends within 3% of its simulated time; 4,000 is 13% late. Up to 2% is
[chance](absent-nodes.md#rehearsals-that-end-late), in which tasks come last.

## Small rehearsals

Helix in full has its figures beside the other speed targets. The rest
here are one run each, with three coordinators and three storage nodes, on a 32-core VM shared with other
work, at loads of 30 to 170. The referee found no violation in any.

`bench/workloads.py NAME DIR --files 100000`, at `--time-scale 10000` (commit `87485d6`):

| workload | days | efficiency | days in `carousel simulate` | slowest removal |
| --- | --- | --- | --- | --- |
| `helix` | 67.12 | 0.9943 | 67.10 | 0.67 s |
| `joined` | 67.37 | 0.9907 | 67.11 | 0.65 s |
| `stalled` | 67.28 | 0.9920 | 67.15 | 0.67 s |
| `hold` | 77.29 | 0.8635 | 77.26 | 0.48 s |
| `aside` | 76.85 | 0.8684 | 76.84 | 0.69 s |

`python bench/faults.py` (commit `94529e1`) rehearses twenty seeds of about two minutes, over five
workloads of 20,000 files, half of them with 100 workers or more. Nineteen passed, through 898
faults in all, and their slowest removal took 17 s. One failed through a
[mistake of the judge](checking-histories.md#what-random-faults-found), which has been corrected.

## Scheduling

The reference workloads at a million files, judged by the referee, with no violation in any run.
The policy was developed on seeds 1 to 3, so 3011 and 3012 are fresh. One full pass is bound by 66.7 days.

    bench/schedule.py --seeds 1 3011 3012

| Workload | Figure | Target | Seed 1 | Seed 3011 | Seed 3012 |
| --- | --- | --- | --- | --- | --- |
| `helix` | days | 67.5 | 67.16 | 67.15 | 67.14 |
| `tight` | days | 67.5 | 67.17 | 67.14 | 67.14 |
| `late` | days | 84.8 | 83.64 | 83.41 | 83.57 |
| `joined` | days | 67.8 | 67.37 | 67.38 | 67.37 |
| `scattered` | days | 73 | 71.16 | 71.15 | 71.15 |
| `sparse` | efficiency | 0.98 | 0.991 | 0.994 | 0.990 |
| `busy` | efficiency | 0.97 | 0.974 | 0.974 | 0.975 |
| `urgent` | days | 68.3 | 68.18 | 68.16 | 68.20 |
| `urgent` | `skim`, times its bound alone | 1.85 | 1.52 | 1.56 | 1.53 |
| `stalled` | days | 68 | 67.38 | 67.51 | 67.37 |
| `slow` | days | 68.7 | 68.48 | 68.42 | 68.46 |
| `hold` | `survey`, days past its bound alone | 2 | 1.75 | 1.74 | 1.75 |
| `hold` | days past `reco`'s bound alone | 31 | 30.06 | 29.99 | 30.04 |
| `aside` | `reco`, days | 68 | 66.88 | 66.84 | 66.91 |
| `aside` | days | 77.5 | 76.84 | 76.83 | 76.81 |

On one core of a 32-core VM shared with other work. Dispatch resumes once a new leader has its index,
and new reads once it has a plan. Queued reads go on meanwhile.

| `bench/scheduler_cost.py` | Scenario | CPU | Memory kept | At most |
| --- | --- | --- | --- | --- |
| `plan`: the index | `helix --files 20000000` | 1.3 s | 195 MB | 483 MB |
| `plan`: the plan | `helix --files 20000000` | 2.3 s | 240 MB | 560 MB |
| `plan`: the plan | `joined --files 20000000` | 23 s | 241 MB | 3.3 GB |
| `tasks` | `helix --cartridges 300` | 15.5 µs a task | | |

## Baselines

From `bench/schedule.py helix joined lab --policy POLICY`:

| Site | Policy | Days | Mounts | Reads of each file | Drives reading |
| --- | --- | --- | --- | --- | --- |
| `helix`, 6,000 cartridges | `carousel` | 67.2 | 6,172 | 1.005 | 99% |
| | `window` | 104.5 | 57,954 | 1.44 | 91% |
| | `on-demand` | 111.0 | 115,208 | 1.45 | 86% |
| | `window-keep` | stuck on day 6.1 | | | |
| `joined`, 6,000 cartridges | `carousel` | 67.4 | 9,696 | 1.00 | 98% |
| | `window` | 109.1 | 76,420 | 1.47 | 89% |
| | `on-demand` | 110.8 | 89,157 | 1.47 | 88% |
| | `window-keep` | stuck on day 4.1 | | | |
| `lab`, 20 cartridges | `carousel` | 0.74 | 20 | 1.00 | 98% |
| | `window` | 6.15 | 1,594 | 1.40 | 16% |
| | `on-demand` | 15.53 | 12,932 | 1.40 | 7% |
| | `window-keep` | stuck on day 0.15 | | | |

## Simulation and forecasts

Times on this page are from a 32-core AMD EPYC VM that was shared with other work. Simulated
results do not depend on the machine.

The forecast runs the scheduler's own planner, deals the plan's mounts to the drives, and draws out
each stretch in which a pool or the buffer is slower than tape. It knows nothing of outages, retries
and stragglers to come, and names any stalled campaign that shares files with the new one.
`bench/forecast.py` compares it with a simulation of the same site:

| Site, at 100,000 files | Forecast, days | Simulated, days | Error |
| --- | --- | --- | --- |
| `helix`, `joined`, `scattered`, `sparse`, `lab`, `chain` | | | within 0.2% |
| `wide`, `busy`, `lumpy` | | | within 3% |
| `tight` | 66.9 | 69.2 | -3% |
| `cramped` | 15.5 | 16.2 | -5% |
| `urgent`, its urgent campaign | 14.5 | 16.1 | -10% |

So it is early when the buffer is tight, or when a campaign of higher priority is short of slots.
It prints an `Assumes` line when over a third of the buffer is in use, or the campaign outranks
another.

Tasks with several inputs make a plan slower than usual. For `calib`
beside `reco` of `workloads.py joined --files 20000000` it takes 63 to 66 s (three runs on 8 cores), which
misses the aim of 60. One campaign of single inputs on as many files takes 32 s.

| `workloads.py helix` | Tasks | CPU | Memory | Result |
| --- | --- | --- | --- | --- |
| a million files | 1.45 million | 53 s | | 67.16 days, no violation |
| `--files 2000000 --cartridges 600`, seeds 81 to 83 | 2.9 million | 84, 102 and 96 s | 1.0 GB | 7.1 days, no violation |
| `--files 20000000` | 28.9 million | 13.0 min (12.4 min elapsed) | 6.7 GB | 67.2 days, no violation |

Helix in full misses the aim of 10 minutes, also on an idle machine. The simulation is one thread, and
about three fifths of its instructions are the core's own. The referee needs 33 GB at that size.

## Seeded trials

| `bench/trials.py` | Revision | Failures |
| --- | --- | --- |
| `10000`, in 25 min on 3 cores | `94529e1` | 0 |
| `20000 --first 9000000` | `67b411f` | **1**, an [early delete](promise-one.md) that `94529e1` fixes |
| `20000 --first 7000000` | `5c6610c` | **1** |

In the last, seed 7017850, an output was lost. A drain had copied it, and the order to remove the old copy was on
its way, when one holder's disk was wiped and the other's copy rotted. Two losses within 3 s are past the
assumptions, and the leader reports the loss. The rule "winner collected" does not
excuse it.

## The promises, from outside

The checker ran against revision `94529e1`, on Debian's Python and over TLS. **Every
run kept all 24 checks,** and each was made once.

| | on one machine | on separate machines |
| --- | --- | --- |
| what ran | all 16 parts of the `lab` on seed 1, and one on a fresh seed, with 3 to 8 cores each | its schedule, on 11 VMs of one or two cores |
| faults | 237 | 88, with real partitions and power loss |
| campaigns; commits; staged copies | 633; 218,099; 137,053 | 209; 58,457; 40,854 |
| longest time without a commit: a minority of the coordinators struck | 4.1 s | 3.2 s |
| the same, with a worker away | 1.9 s | 1.1 s |
| the same, with a storage node away | 2 s; 27 s when no task could do without it | 5.2 s; 17 s when none could |
| slowest removal | 4.7 s | 9.5 s |
| peak buffer, of 12,000,000 bytes | 11,993,591 | 11,981,916 |

- Seven checks need troubles that only the `lab` plays, so on separate machines they had nothing to judge.
- **The 5 s bound needs CPU to spare,** since the lease alone takes 2.6 s. With 72 workers and all nodes on two cores,
  commits stopped for up to 8.3 s, and some attempts were repeated. Nothing else broke.
- Attempts are repeated if their worker needs over 7.5 s to find a new link, or reaches a new leader over 3 s after
  the others.
- Other seeds, on `27bdcc7`, came closer to the limits: 4.7 s with the leader cut off from the storage nodes, 4.9 s with it
  killed while one was away, and 9.1 s with a hot file's node killed. Such a node is given 10 s to restart.
- The slowest answer, 78 s, was to a `submit` that waited for a write-off. On `27bdcc7` one took 46 s while one follower
  after the other was cut off.

The journal has every finding, [on one machine](independent-check.md) and
[on several](faults-on-real-machines.md).

## Separate machines

With 1,000 worker processes and 12 storage nodes on 26 machines, the cluster commits 13,200 to 14,300
tasks a second. Helix needs 10. Up to 6 storage nodes, each adds about 1,400 a second. With 12, the
limit is the leader's core. After a failover the rate came back to 70%.

### The machines

| | machines | cores each |
| --- | --- | --- |
| coordinators | 3 | 4 |
| storage nodes | 12 | 4 |
| workers, 100 to a machine | 10 | 8 |
| the tape service and the client | 1 | 8 |

They are AMD EPYC VMs with 4 GB a core and Debian's Python 3.11.2. **Their speeds differ, and wander:** one
Python loop took from 7 to 15 ms. Under load it took about 10, 14 and 12 ms on the coordinators `c1`, `c2` and
`c3`. **Their network is a tunnel that uses their own cores,** about 0.7 of a core on a busy storage machine.

### Throughput

Stand-in workers have 20 slots and hold each for 1 s on average. Each row is one run of the benchmark,
of 22 to 48 s. The first is on `94529e1`, and the others on `27bdcc7`. Every output was right, and both its copies were
read back. Cores are those of each process's main thread, but for storage, whose threads share one interpreter lock.

| storage nodes | workers | leader | tasks/s | of a possible | result to verdict, p50 / p99 in ms | cores: leader | busier follower | a storage node | tape |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 1,000 | `c3` | 4,200 | 20,000 | 553 / 2,830 | 0.40 | 0.36 | 1.11 | 0.32 |
| 6 | 1,000 | `c1` | 8,900 | 20,000 | 285 / 1,345 | 0.64 | 0.65 | 1.17 | 0.95 |
| 12 | 500 | `c3` | 9,500 | 10,000 | 109 / 375 | 0.89 | 0.69 | 1.22 | 0.65 |
| 12 | 1,000 | `c1` | 14,300 | 20,000 | 361 / 711 | 0.94 | 0.88 | 1.18 | 0.97 |
| 12 | 1,000, again | `c1` | 13,200 | 20,000 | 436 / 738 | 0.95 | 0.87 | 1.22 | 0.87 |
| 12 | 1,000, **50 ms away** | `c1` | 13,300 | 19,000 | 340 / 820 | 0.93 | 0.86 | 1.20 | 0.97 |
| 12 | 1,000 **running `sha256sum`**, 2 slots each | `c3` | 4,400 | | 123 / 870 | 0.75 | 0.64 | 0.83 | 0.26 |

On `27bdcc7`, the run with 3 nodes [left one of them hung](separate-machines.md#a-storage-node-that-hung),
for a cause that has since been fixed. [Older code](separate-machines.md#the-runs-of-each-revision) was
faster on other machines, above all with 3 and 6 nodes. The revisions were not run in turns.

| what stops it | how it shows |
| --- | --- |
| 3 or 6 storage nodes | Each is full. A task is one staged file, a fetch, two stores and a delete, and 1,000 workers send theirs one to a frame. More workers then add only waiting. |
| 12 storage nodes | The leader's core is full. Each follower spends most of a core on relaying its half of the workers, and storage and the tape service have little to spare. |
| real commands | The workers' machines are 96% busy starting processes. |

**`why` may blame the drives.** With 12 nodes and 1,000 stand-ins it said only "it goes at the pace of 24 drives",
though those can give 35,000 files a second. With 3 and 6 nodes it said that in 2 of 9 samples, and in 4 that "drives
wait for room". In the other 3 it added that reads and mounts took only 25 to 47% of the drives' time, and that the
rest went on seeks, or on waiting for the storage nodes or the leader.

When 1,000 workers first meet storage nodes, the rate takes about 5 s to rise, for the TLS handshakes. Up to 0.4% of
a run's tasks got an extra attempt. A stand-in worker takes 47 MB, `carousel worker` 59 MB, a storage
node up to 280 MB, and the leader 1.1 GB after 3.5 million tasks.

### All workers reconnect

With 1,000 workers and 12 storage nodes, on `27bdcc7`; one run each. No commit was lost.

**The leader and its etcd member are killed, and started 5 s later.** `c3` took over from `c1`. The longest time without
a commit was 1.3 s, all workers had a new link after 1.4 s, and no attempt was repeated.

| seconds from the kill | tasks/s | cores: `c1` | `c2` | `c3` | |
| --- | --- | --- | --- | --- | --- |
| the 15 before | 14,500 | 0.96 | 0.85 | 0.85 | |
| 0 to 5 | 5,000 | | 0.32 | 0.83 | |
| 5 to 17 | 2,100 | 0.78 | 0.55 | 0.84 | `c1` rejoins, the leader writes a checkpoint, and up to 80 workers a second are moved |
| 17 to 115 | 10,000 | 0.77 | 0.80 | 0.96 | from about 20 s, the followers have equal shares of the workers |

The new leader's core is the limit. Its machine is slower, which
[may not explain all of the loss](separate-machines.md#the-rate-after-a-failover).

| all workers are cut off for 35 s, with `c3` leading | after the network heals |
| --- | --- |
| the first commit | 1.4 s |
| half, and all, of the workers have a new link | 3.3 s, 6.0 s |
| the rate is over 1,000, and over 10,000 | 6 s, 20 s |
| extra attempts, since the cut outlasts `worker_grace_s` | 5,800 |

A busy server takes its newest callers first, and skips those that have hung up. Otherwise it would spend
its core on handshakes with callers that have timed out.

### Real bytes

Files of 2 GB with TLS, checked at both ends, on 4 storage nodes at once (`a41738e`, one run). These
are smaller machines, with one core and 4 GB. Each has a machine that sends it one file while fetching
another. Bare rates are from `iperf3`, one stream each way on all four at once, and `dd bs=4M conv=fsync`.

| MB/s | in | bare | out | bare | the disk writes |
| --- | --- | --- | --- | --- | --- |
| s1 | 96 | 87 | 113 | 102 | 192 |
| s2 | 35 | 34 | 53 | 33 | 241 |
| s3 | 52 | 66 | 84 | 106 | 195 |
| s4 | 54 | 55 | 60 | 54 | 238 |
| together | 237 | 242 | 310 | 295 | |

The network is the limit, and its speed wanders, so some rates pass the bare ones. The worst is 79% of
bare. A node used at most 0.26 of a core and 65 MB. This says nothing about Helix's 7 GB/s, for which see
storage: no network that fast was to be had.

## The log and failovers

Each is `python -m bench.consensus NAME`, with three coordinators that only keep a log, etcd 3.4.23,
and loopback on a 32-core VM shared with other work (load 40 to 115).

| `append`: p50 (p99) in ms | 1 kB | 20 kB | 200 kB | 1 MB |
| --- | --- | --- | --- | --- |
| three coordinators, three witnesses | 5.0 (19) | 6.6 (19) | 17 (39) | 60 (132) |
| `--witnesses 0` | 2.3 (10) | 3.6 (8) | 13 (26) | 54 (77) |
| `--coordinators 1` | 0.4 (1.3) | 0.6 (1.0) | 1.1 (1.5) | 3.2 (4.0) |

| `failover --runs 3`: from the leader's fault to the next commit | median | worst |
| --- | --- | --- |
| stopped with SIGTERM | 0.04 s | 0.04 s |
| it or its etcd killed | 0.5 s | 0.70 s |
| it, its etcd or both paused | 2.5 to 2.7 s | 2.70 s |
| it or its etcd cut off, both ways or either | 2.5 to 2.7 s | 2.79 s |
| cut off from the witnesses | 2.7 s | 2.74 s |

In a whole cluster the other nodes then have to find the new leader: promises.md has
those figures. `python bench/failover.py --hogs 50` puts a whole cluster on two cores beside 50 busy
loops, and pauses the leader and its etcd:

| from the pause until, over 20 runs | median | worst |
| --- | --- | --- |
| another leads | 2.7 s | 2.9 s |
| a worker has linked to it | 2.8 s | 3.0 s |
| that worker hears of a commit | 3.1 s | 3.4 s |
| a `status` that was asked at once is answered | 3.5 s | 4.2 s |

With 80 loops the worst of 8 commits still came after 3.4 s. With 140, each process has about 1.4% of
a core: leaders then change unprovoked, and five failovers took 4.2 to 11.6 s.

| | |
| --- | --- |
| `starved`: a minute on two cores beside 30 busy loops | no election |
| `soak --runs 6`: 50 MB of log and a 500 MB bulk file | one is back in 3.4 s, a wiped one in 11 s, all three in 13 s |
| `together --runs 20`: all start at once after a roll-back or a wipe | nothing lost, with three or five, on etcd 3.4.23, 3.5.30, 3.6.14 and 3.7.0-beta.0 |
| `chaos --seconds 75`: overlapping faults and lost disks | nothing lost in 7 seeds with three and 7 with five |
| `model`: every state of the gate's model, over two new generations | 72,195 states, no violation |
| `model --coordinators 5 --witnesses 5 --generations 1` | 4,418 states, no violation |

A change to an older etcd made commits wait while the log was loaded again: 1 to 2 s for a short one, and 6 to 14 s for
30,000 to 47,000 entries on a busy machine.

| etcd | tests of consensus and the coordinator | rehearsals with faults | rolling change from and to the row above |
| --- | --- | --- | --- |
| 3.4.23 (Debian 12) | pass | pass | |
| 3.5.30, and in part 3.5.16 (Debian 13) | pass | pass | passes |
| 3.6.14 | pass | pass | passes |
| 3.7.0-beta.0 | pass | pass | passes |

**The last two were not etcd's own releases.** They were built from its source against Debian's Go
libraries, with the Raft library of December 2022. For 3.7.1, only the flags were checked, against its source.
`python -m bench.consensus upgrade --etcd PROGRAM ...` moves from each program to the next under writes.

## Links

`python bench/link.py --tls` connects 1,000 nodes straight to one process, which answers each report
with a verdict and does nothing else. On a 32-core VM shared with other work, one core made 18,000 to
22,000 such round trips a second with TLS and 25,000 to 40,000 without, whenever it had the core to
itself; idle, the links took 4 to 8% of it. With that process paused, all nodes had joined its
successor 0.5 to 1.7 s after the successor began to lead.

## Storage nodes

On a 32-core AMD EPYC VM with nothing else on it, though its host had other tenants. The load generators
run beside the nodes, over loopback, and check every byte. Files are 2 GB, with three streams in and three
out for each node, all as fast as they go. Each range is three runs of 5 to 8 s, after the VM's
memory had been written once. Cores and memory include a node's children.

| `python bench/bytes.py ...` | in, GB/s a node | out | cores | memory |
| --- | --- | --- | --- | --- |
| `disk --folder /var/tmp --seconds 8 --tls` | 1.49 to 1.78 | 1.86 to 2.13 | 4.8 | 131 MB |
| the disk alone, which that command measures next | 1.85 to 2.36 | 1.92 to 2.16 | | |
| `large --folder /dev/shm --seconds 5 --stay-s 1 --tls` | 1.99 to 2.24 | 2.20 to 2.25 | 5.9 | 130 MB |
| the same with `--nodes 3` | 1.33 to 1.48 | 1.32 to 1.78 | 3.9 | 130 MB |
| one node without TLS: one run of 6 s, on older code | 3.5 | 7.0 | 4.7 | 74 MB |

`disk` keeps the page cache from helping: a copy counts once it is fsynced, and each file is evicted
before it is fetched. The disk is a virtual one, with ext4, and its host may cache it. Meanwhile a small
output took 13 to 15 ms at the median and 363 ms at worst.
`python bench/disk.py FOLDER` measures a disk by itself.

The aim is 1 GB/s in while serving 1.5 GB/s, in under 500 MB. One node meets it against the disk, with
TLS. Three on one machine each took in more than that, but served under 1.5 GB/s in two runs of three;
`--in-gb` and `--out-gb`, which hold the split, were not used.

Helix needs 7 GB/s in and 10 GB/s out with one node down. The counts follow from the worst run of each
kind, and include the spare node:

| a node is limited by | in / out, GB/s | nodes |
| --- | --- | --- |
| the aim itself | 1 / 1.5 | 8 |
| TLS and this disk | 1.49 / 1.86 | 7 |
| this disk, without TLS (the disk's own rates) | 1.85 / 1.92 | 7 |
| TLS, with three nodes and their load on one machine | 1.33 / 1.32 | 9 |

Give each node 8 cores and a 25 Gbit/s link.

Two nodes keep up with 3,000 tiny tasks a second (`python bench/bytes.py small --seconds 8`), each
staged, fetched, and stored with an fsync on both. At a load of 55 that took 0.75 cores and 80 MB a
node, and a fetch and a store together took 7 ms at the median and 69 ms at p99. An output of 32
bytes takes about 100 bytes of disk (`python bench/alternatives/storage_layouts.py`).

Separate workers cost more, since each request comes alone. With 1,000 of them over TLS, on a busy machine,
a task cost the nodes 0.40 to 0.47 ms of a core in all
(`small --tls --workers 1000 --streams 4 --tasks-per-s 5000 --seconds 10 --stay-s 30`). That includes
one handshake for each worker and node: 2.2 ms where OpenSSL is set to prefer P-384, as it was here, and
0.25 ms with its own defaults.

## Tape

The library, on a 32-core VM shared with other work, over loopback, without TLS:

| what | figure | command |
| --- | --- | --- |
| Library: 24 drives, tiny files, an archive of 20 million | 10,400 files/s with 0.29 cores and 230 MB; copies staged 1.9 ms after the read's end (p99 39 ms) | `bench/tape.py --cartridges 6000 --read 96 --size-scale 100000000` |
| Library: 3 drives, 2 GB files, real speed | 0.87 GB/s, full drive speed, with 0.94 cores and 71 MB. It is one process, so that is near its limit | `bench/tape.py --cartridges 3 --drives 3 --files 1 --time-scale 1 --size-scale 1` |

The gateway, with files of 500 MB, on a 32-core AMD EPYC VM that also runs the site and 8 storage nodes,
in memory (`TMPDIR=/dev/shm`). Three runs each; they last 5 to 37 s,
and include the start of the movers. In the slowest run, the VM was waiting for its host's cores.

| `python bench/tape_gateway.py ...` | GB/s | the gateway's cores for each GB/s |
| --- | --- | --- |
| `--files 80` | 3.7, 7.4, 8.2 | 1.1 to 1.6 |
| `--files 64 --tls` | 2.2, 3.9, 4.3 | 2.7 to 3.2 |

With TLS, Helix's 7 GB/s has not been seen. Its 16 movers take 800 MB in all.

Through the gateway, with scenarios from `bench/workloads.py NAME DIR --files 100000`, rehearsed once
each by `carousel rehearse DIR --time-scale 10000 --tape-api dcache` and judged by `bench/referee.py`:

| scenario | violations | efficiency | pins left at the site |
| --- | --- | --- | --- |
| `helix` | none | 0.993 | none |
| `stalled`, `--faults 1` | none | 0.53, under 452 faults; a wall second is 2.8 hours here | 28, all among the 53 files on record as in doubt |

## A task's overhead

A task costs 12.6 ms beyond its command (median 11.7, p99 25), from one start to the next in one
slot, with the fetch and two fsynced copies: `python bench/overhead.py`, 1,000 tasks of `gzip -c` on
10 kB files, on a 32-core VM shared with other work, at a load of about 50. That run did not hide the
secrets, which adds 0.5 to 1 ms (`python bench/alternatives/hiding.py`).

## Commands

`POLARS_MAX_THREADS=4 python -m bench.commands --files N`: three coordinators, 3,333 files to a
cartridge, and one campaign of N open tasks, with nothing read or committed. One run each, on a
32-core VM shared with other work, at a load of 20 to 110. The commands' times include about 0.4 s of
start-up. With nothing committed, the rows for `outputs` and `story` are the least that they take,
except `--remainder`, which here lists every task. performance.md times
the bulk commands on a cluster under load.

| | 1,000 files | 20 million |
| --- | --- | --- |
| the page in Chromium: until first drawn; a redraw | 0.13 s; 0.01 s | 0.21 s; 0.03 s |
| `status`, `why`, `story`, `failures`, `outputs`, `audit`, `page`, `wait` | 0.4 to 0.5 s | 0.4 to 0.5 s |
| `pause`, `resume`, `amend`, `limit`, `hold`, `drain`, `retry`; `defer` and `abandon` by name; dry runs of `suspend` and `node drain` | 0.4 to 0.5 s | 0.4 to 0.5 s |
| `cancel` | 0.5 s | 1.2 s |
| `outputs --fetch`, before the first byte | 0.6 s | 1.2 s |
| `backup` | 0.5 s | 5.0 s |
| `submit`; the same again | 0.7 s | 5.9 s; 4.6 s |
| `plan`; with `--inventory` | 0.7 s; 0.9 s | 8.3 s; 15 s |
| `outputs --remainder` | 0.7 s | 11 s |
| `outputs --manifest`, as Parquet; as CSV | 0.6 s | 8.2 s; 16 s |
| `inventory add`, from Parquet; the same again | 0.7 s; 0.8 s | 27 s; 17 s |

With 6,000 cartridges, 100 campaigns and 600 points of history, a redraw takes 30 to 70 ms in
headless Chromium on a 32-core VM (`python -m pytest -s tests/web -k helix_in_full` prints it).

## Reading inventories and lists

20 million files, on four threads of a 32-core AMD EPYC VM shared with other work. Memory is the
peak beyond that of the tables given. One run.

```sh
python bench/workloads.py joined /tmp/big --files 20000000
POLARS_MAX_THREADS=4 python bench/inputs.py /tmp/big
```

| Step | Where | Time | Memory |
| --- | --- | --- | --- |
| Read and check Parquet | client | 5.5 s | 4.8 GB |
| Read and check CSV | client | 16.8 s | 8.2 GB |
| Compare with an empty inventory | leader | 5.4 s | 3.7 GB |
| Compare with the same 20 million | leader | 6.8 s | 5.2 GB |
| Resolve a list into 20 million tasks | leader | 4.6 s | 1.5 GB |
| Resolve a task table of 22.5 million rows | leader | 5.4 s | 1.6 GB |
| The same, shuffled and with names as text | leader | 8.7 s | 1.9 GB |
| Resolve `datasets = ["*"]`, one file to a task | leader | 1.9 s | 1.1 GB |
| The same, five files to a task | leader | 2.7 s | 1.8 GB |

The inventory itself takes 2.2 GB as a table, and a list of all its files 1.1 GB more. The leader does
its steps in a child process.

## Figures that stood in the manual

These were taken out of the manual's pages for 0.4.0, and not measured again.

| What | Figure |
| --- | --- |
| A rehearsal of Helix in full | under two hours, 14 cores and 40 GB of disk; 33 GB of memory for the referee |
| Real messages and fsyncs for one file of a rehearsal | about 70 ms. With tasks of a wall second or more, a rehearsal stayed within 3% of the simulation |
| `bench.fleet local` with 1,000 workers | 60 GB, and all of 32 cores |
| Going through a follower, when the leader cannot be reached | within about 2 s |
| The index of names on a coordinator's disk | 43 bytes a file for regular names, and up to a name's length more for random ones |
| The shelf | 20 bytes a task, and 2 kB a campaign |
| The least peak memory that a task reports | about 20 MB |
| A member of etcd 3.6 or later joins | sometimes 6 s later |
| Serpentine tape, for a tenth of each cartridge | three times as long as linear; a site that reorders reads is up to 1.8 times faster |

## The scheduler before the ceiling on stakes

The manual gave these until [that change](a-ceiling-on-stakes.md). They come from revisions between 0.2.0 and c20d9215.

### Scheduling, before the ceiling

Days in the simulator, judged by the referee. They do not depend on the hardware.

```sh
python bench/schedule.py --seeds 9401 9402 9403
python bench/schedule.py --hard --seeds 9401 9402 9403
```

Seed 9401 was used to tune the reading of linked tasks. So `joined`, `scattered`, `conditions`, `interrupted`, `latepass` and `survey` ran on 9402 to 9404.

| Workload | Figure | Target | First seed | Second | Third |
| --- | --- | --- | --- | --- | --- |
| `helix` | days | 67.5 | 67.4 | 67.4 | 67.3 |
| `tight` | days | 67.5 | 67.4 | 67.4 | 67.3 |
| `late` | days | 84.8 | 83.9 | 83.6 | 83.5 |
| `joined` | days | 67.8 | 67.4 | 67.3 | 67.3 |
| `scattered` | days | 73.0 | 71.7 | 71.8 | 71.7 |
| `sparse` | efficiency | 0.980 | 0.994 | 0.993 | 0.993 |
| `busy` | efficiency | 0.970 | 0.974 | 0.974 | 0.975 |
| `urgent` | days | 68.3 | 68.1 | 68.0 | 68.0 |
|  | end of `skim` | 19.5 to 21.0 | 19.0 | 16.9 | 18.5 |
| `stalled` | days | 68.0 | 67.4 | 67.4 | 67.4 |
| `slow` | days | 68.7 | 68.0 | 68.0 | 68.0 |
| `hold` | end of `survey` | 35.4 to 36.8 | 35.1 | 36.5 | 36.4 |
|  | days | 77.6 to 78.9 | 78.1 | 76.7 | 76.8 |
| `aside` | end of `reco` | 68.0 | 66.9 | 66.9 | 66.9 |
|  | days | 77.5 | 76.9 | 76.9 | 76.8 |
| `trickle` | days | 41.5 | 40.3 | 40.3 | 40.3 |
| `nights` | days | 42.5 | 41.3 | 41.3 | 41.3 |
| `outranked` | days | 42.0 | 40.3 | 40.3 | 40.3 |
|  | end of `reco` | 31.0 | 29.7 | 29.5 | 29.6 |
| `dominoes` | end of `reco` | 41.5 | 30.4 | 30.3 | 30.4 |
|  | days | 44.0 | 42.9 | 42.8 | 43.1 |
| `conditions` | end of `reco` | 27.0 | 26.3 | 26.4 | 26.4 |
| `overlap` | end of `reco` | 17.0 | 16.2 | 16.2 | 16.3 |
| `interrupted` | days | 16.5 | 15.9 | 15.8 | 15.1 |
| `latepass` | end of `reco` | 18.0 | 16.5 | 16.6 | 16.6 |
|  | days | 28.0 | 26.3 | 26.3 | 26.3 |
| `latecomers` | mean end | 16.5 | 15.4 | 15.5 | 15.5 |
|  | days | 41.5 | 40.9 | 41.0 | 41.1 |
| `survey` | days | 42.0 | 40.2 | 40.1 | 40.2 |

`helix` takes about 6,170 mounts, and reads each file 1.004 times. `joined` takes 9,300 to 9,600 mounts. On seed 1, `lab` takes 0.74 days and 20.

### Requests, before the ceiling

Thousands of [requests](../docs/concepts/requests.md) beside two productions, `reco` and the shorter `calib`. The rival's figure is in brackets. It reacts at once and keeps no shares.
The targets are 2% behind it for `reco`, half its time for `calib`, and 10% for the waits. Seeds 1 and 12 were used to tune, and 21 of `picks`.

```sh
python bench/crowd.py picks site --seed 21
carousel simulate site --trace ours
python bench/model/express.py site rival
python bench/waits.py site ours      # and likewise for the rival
```

| Workload | Seed | `reco`, days | `calib`, days | Median wait, minutes | p99 | Largest |
| --- | --- | --- | --- | --- | --- | --- |
| `analysis` | 21 | 6.68 (6.63) | 2.28 (6.58) | 11.9 (11.8) | 21.8 (21.6) | 32.6 (33.2) |
|  | 22 | 6.68 (6.60) | 2.42 (6.55) | 11.9 (11.7) | 21.4 (21.5) | 35.9 (34.7) |
|  | 23 | 6.63 (6.57) | 2.44 (6.53) | 11.9 (11.7) | 21.0 (21.4) | 28.1 (27.7) |
|  | 31 | 6.66 (6.63) | 2.22 (6.56) | 11.8 (11.7) | 20.4 (21.0) | 29.7 (29.3) |
| `picks` | 21 | 5.14 (5.09) | 2.30 (5.02) | 9.7 (9.4) | 20.7 (22.0) | 40.5 (50.8) |
|  | 22 | 5.16 (5.08) | 2.24 (5.01) | 9.8 (9.4) | 27.0 (27.7) | 61.0 (62.5) |
|  | 23 | 5.11 (5.04) | 2.37 (5.01) | 9.8 (9.4) | 27.5 (28.7) | 58.9 (62.0) |
|  | 31 | 5.11 (5.07) | 2.40 (5.00) | 9.8 (9.3) | 19.4 (20.3) | 31.3 (32.4) |
| `monday` | 21 | 4.40 (4.42) | 1.74 (4.31) | 47.4 (48.6) | 200 (191) | 220 (218) |
|  | 22 | 4.38 (4.34) | 1.60 (4.31) | 37.5 (39.8) | 188 (183) | 203 (200) |
|  | 23 | 4.42 (4.37) | 1.50 (4.31) | 44.0 (43.5) | 190 (183) | 208 (201) |
|  | 31 | 4.40 (4.36) | 1.60 (4.30) | 42.8 (42.0) | 191 (186) | 207 (205) |
| `deluge` | 21 | 6.19 (6.25) | 2.04 (6.18) | 12.0 (12.0) | 21.8 (22.4) | 27.8 (28.4) |
|  | 22 | 6.17 (6.24) | 2.30 (6.19) | 11.7 (11.7) | 20.6 (20.6) | 31.9 (31.9) |
|  | 23 | 6.18 (6.28) | 2.36 (6.23) | 11.8 (11.8) | 21.2 (21.9) | 24.5 (30.9) |
|  | 31 | 6.21 (6.28) | 2.12 (6.19) | 11.8 (11.8) | 20.8 (21.4) | 26.0 (26.4) |

The waits of `deluge` are those of the groups beside the flood. The flood's own are four to five days, within 6% of the rival's.
No request is refused, and the referee finds no violation. The p99 stretch on `picks` is 1.8 to **2.6**, against a target of 2.
On seed 31 and the large VM under load, `picks` takes 3.0 CPU-minutes, `analysis` 3.2, `deluge` 4.4 and `monday` **5.3**, against a target of 5.

`python bench/crowd_rehearsal.py DIR` plays `analysis` on a real cluster, and kills the leader at the peak. In one run, with `--seed 21` on four cores, its 3,002 campaigns took 6.76 days against the simulator's 6.68.
The median, p99 and largest wait were 12.9, 24.9 and 37.6 minutes, against 11.9, 21.8 and 32.8. All 1,075,701 outputs were read back.

`python bench/compare.py 10000-10007` adds 300 requests, many with several inputs a task, to each of eight random sites. All finish, with no violation. The median wait for tape is 0.2 to 0.6 h.
The longest is 1 to 8 h, but **56 h** on one site, where ten requests waited until a stalled production could run again.
Of sites 10020 to 10025, five have a longest wait of 1 to 5 h, and **10021 [crawls](../README.md#known-issues)** and was stopped.

### Yielding, before the ceiling

`python bench/holdups.py hold stalled --seed 9402` sets [`--yield-after 12h`](../docs/concepts/scheduling.md#yielding). The healthy campaign of `hold` ends on day 67.70, against 67.34 with no fault.
That of `stalled` ends on day 67.36, against 66.91, and nobody has to yield. The target is 3% and those 12 hours.

### Several libraries, before the ceiling

Helix's archive in [three unlike libraries](../bench/libraries.py), with 25 drives of 160 to 400 MB/s, and 40% of the datasets in two of them. A million files, on seeds 7101 to 7103, none used for tuning.

```sh
python bench/libraries.py helix scenario --seed 7101
carousel simulate scenario --trace trace
python bench/referee.py scenario trace
```

| Workload | Bound, days | Days | Of the bound (target 97%) |
| --- | --- | --- | --- |
| `helix` | 66.5 | 67.3, 67.4, 67.4 | 98.7 to 98.8% |
| `helix --outages`: one library down for ten days, later the largest for five | 72.4 | 73.8, 73.8, 74.0 | 97.9 to 98.2% |
| `joined` | 66.5 | 67.3, 67.4, 67.3 | 98.7 to 98.9% |

If nearly every task has inputs in all three, it is slower: `joined --by-file --outages` reached 88%, in one run of 200,000 files on half the archive.

### Random sites, before the ceiling

`python bench/compare.py 2200-2399` runs 200 sites that mix layouts, linked tasks, pools, arrivals and sickness. Its *rivals* are
release 0.1.0 and the policy in `bench/model`. All 200 finish, with no violation. A rival's run was cut off at 60 to 240 CPU-seconds, which left one site with none.

| Days, divided by | Geometric mean | Median | 90% | Worst |
| --- | --- | --- | --- | --- |
| the best rival's, on each site | 0.982 | 1.000 | 1.026 | **1.13** |
| the referee's bound | 1.13 | 1.10 | 1.28 | 1.68 |

The target is at most 1.03 times the best rival on every site, and **18 sites miss it**. The worst, seeds 2247, 2202 and 2323, have linked tasks and a full buffer.
Four rules were [chosen on these sites](mounts-and-sharers.md), and 140 of them were last run with one more, which acts only when stakes pass their limit. Of 27 fresh sites, **4 miss**.

### On a real cluster, before the ceiling

`carousel rehearse` at the default size, each on an 8-core VM. The target is within 3% of the simulator.

| Workload | Seeds | `--time-scale` | Days | Simulated |
| --- | --- | --- | --- | --- |
| `trickle` | 8201 | 9,000 | 40.28 | 40.31 |
| `interrupted` | 8201 | 4,000 | 15.46 | 15.28 |
| `dominoes` | 8201; 8202 | 4,000 | 42.95; 43.20 | 42.93; 43.01 |

At 9,000, `dominoes` is **5% late**, since [that scale](../docs/operating/simulation.md) magnifies real latencies too much.

[Helix in full](../docs/operating/simulation.md#helix-in-full), with its three kills, took 67.89 days on seed 9301: **98.3%** of the bound, where the target is 99%. It committed 29 million
tasks in 98 minutes with no violation, and the slowest removal took 33 s. That is one run, on the large VM while other work kept all its cores busy.

Simulating Helix with 20 million files takes **17 CPU-minutes** on the large VM when it is busy, in one run. The target is 10. Release 0.1.0, beside it, took 21.

### Baselines, before the ceiling

What [other ways of reading](../docs/operating/simulation.md#the-baselines) cost, simulated on seed 1 with
`bench/schedule.py helix joined lab --policy POLICY`. The lists of `lab` are in no order.

| Site | Policy | Days | Mounts | Reads of each file | Drives reading |
| --- | --- | --- | --- | --- | --- |
| `helix`, 6,000 cartridges | `window-in-step` | 84.1 | 42,840 | 1.16 | 91% |
| | `window` | 104.5 | 57,954 | 1.44 | 91% |
| | `window-fullest` | 107.1 | 104,867 | 1.40 | 87% |
| | `on-demand` | 111.0 | 115,208 | 1.45 | 86% |
| | `window-keep` | stuck on day 6.1 | | | |
| `joined`, 6,000 cartridges | `window-in-step` | 98.3 | 69,056 | 1.32 | 89% |
| | `window` | 109.1 | 76,420 | 1.47 | 89% |
| | `window-fullest` | 118.0 | 156,930 | 1.49 | 83% |
| | `on-demand` | 110.8 | 89,157 | 1.47 | 88% |
| | `window-keep` | stuck on day 4.1 | | | |
| `lab`, 20 cartridges | `window-in-step` | 6.16 | 1,595 | 1.39 | 16% |
| | `window` | 6.15 | 1,594 | 1.40 | 16% |
| | `window-fullest` | 6.13 | 1,566 | 1.40 | 16% |
| | `on-demand` | 15.53 | 12,932 | 1.40 | 7% |
| | `window-keep` | stuck on day 0.15 | | | |

### Forecasts, before the ceiling

Each [forecast](../docs/guides/forecast.md) in `status` is held against the real end, in the simulator and with no outage. It counts
from when 5% of a campaign has committed and its last rival has come. An error is a share of the campaign's
whole duration, and a swing is the change between two forecasts. The target is an error of at most 10% throughout.

```sh
python bench/forecast.py --seed 9403          # 17 reference and hard workloads
python bench/forecast.py --sites 3100 3159    # random sites
```

| Campaigns | Always within 10% | Worst error: median, largest | Largest swing | Forecasts within 10% | `plan` within 10% |
| --- | --- | --- | --- | --- | --- |
| workloads, over a day | **37 of 38** | 0.3%, **110%** | 18% | 97% | 5 of 5 |
| workloads, shorter | **46 of 69** | 6.4%, **59%** | 45% | 84% | 40 of 68 |
| random sites, over a day | **150 of 192** | 2.6%, **732%** | 732% | 84% | 26 of 43 |
| random sites, shorter | **119 of 327** | **14%**, and three with no bound | 102% | 67% | 126 of 248 |

The miss in the first row is `calib` of `nights`. On the random sites, 22 forecasts were withheld. [Part of the error is chance](forecast-errors.md).
For Helix's 6,000 cartridges, one forecast takes 0.6 s of CPU on an 8-core VM with 3 campaigns, and 6.6 s with 100
(`python bench/forecast_cost.py --files 4000000`).

`python bench/why.py --sites 3000 3023` tries more workers in each pool, and each campaign's suspension. Of 357 answers of `why`,
**11** leave out a remedy that gains 50% or more, and 26 name only remedies that gain under 5%.

## Real bytes until c20d9215

The manual gave these at `c20d9215`, in its own words. "This release" is the code of that time, between 0.3.0 and 0.4.0. The first tables are of `bench/realjob.py --tls`.

Files of 0.5 MB, in turns on a fresh 32-core VM, with fresh seeds and runs of over 10 s. Its host was badly overloaded until half-way through the second round.

| files a second (CPU-seconds a GB) | `--gb` | first round | second | third | target |
| --- | --- | --- | --- | --- | --- |
| this release | 6 | passed the limit of 300 s | 864 (58) | **1,132** (47) | 2,000 |
| with `--function` | 7 | not reached | 968 (40) | **1,087** (35) | 6,000 |
| 0.3.0 | 1.4 | 32 | 41 | 203 (132) | |
| TaskVine 7.16 (`bench/peers.py taskvine`) | 2 | 127 | 159 | 290 (25) | |

Three more rounds in turns, on the large VM when it was quiet, gave **1,105, 1,205 and 1,061** files a second, and TaskVine 349, 354 and 326.
TaskVine moves the bytes over TLS, but has no tape, checksums, fsyncs or second copies. [The journal](small-files.md) has more runs, and the roofline.

Larger files, in turns on such a VM, an AMD EPYC without AVX-512. Its memory was touched once beforehand, since a fresh VM gets each page from its host.
Each range is three runs of 8 to 17 s, on fresh seeds. The peer is `bench/peers.py nginx`, which makes the same hops with curl.

| GB/s from tape (CPU-seconds a GB) | files of 200 MB | 10 MB | 2 GB, one run |
| --- | --- | --- | --- |
| this release | **3.60 to 3.89 (6.5 to 6.6)** | **2.82 to 2.90** (9.4 to 9.7) | **2.40 (6.2)** |
| its target | 7 (4) | 5 | 7 (4) |
| with `--in-place` | **5.47 to 5.98** (4.2 to 4.3) | **3.96 to 4.14** (6.4 to 6.8) | **3.07** (4.2) |
| its target | 10 | 7 | 10 |
| 0.3.0 | 3.27 to 3.67 (6.6 to 7.0) | 0.98 to 1.08 (14.2 to 15.2) | |
| nginx with curl | 2.11 to 2.39 (11.3 to 12.4) | 1.48 to 1.57 (17.9 to 18.5) | 1.29 (10.8) |
| `--gb` | 36; in place 50 | 28; in place 36; 0.3.0, 12; nginx 20 | 28 |

The processor is the limit. A bare hop over TLS costs 2.0 to 2.2 CPU-seconds a GB there (`bench/hop.py`), and the job makes about 2.4 hops, or 1.3 in place.
With AVX-512, on a newer EPYC, a hop costs about 0.9. The 19 files of 2 GB are too few to keep 32 cores busy.
[The journal](errands.md) has the roofline, and the rates on a disk, with delay and with a node killed.

The rest of this section was measured on 0.3.0 or earlier.

One worker with 32 slots takes in 6.4 to 7.1 GB/s over TLS, at 2.1 to 2.3 CPU-seconds a GB with its
commands (`python bench/intake.py --file-mb 100 --seconds 4`). Its main process then has 76 MB, and
each storage node under 100 MB.

`bench/full_rate.py` runs drives at their real speed, with files of about 2 GB and TLS, on separate
4-core VMs whose links carry 0.03 to 0.35 GB/s each. One campaign reads each byte once. One run each:

| drives | tape servers, storage nodes, workers | the drives could give, GB/s | `iperf3` from those servers | staged, GB/s | over |
| --- | --- | --- | --- | --- | --- |
| 4 | 8, 10, 9 | 1.2 | 1.35 | 0.91 | 50 s |
| 12 | 25, 30, 28 | 3.5 | 3.55 | 2.97 | 50 s |
| 24 | 50, 60, 56 | 7.0 | 7.30 | **5.80** | 300 s, with a storage node killed half-way |

All outputs of the two larger runs were checked, and right. Helix's 7 GB/s has not been sustained.

### Fetching and delivery

`python bench/outputs.py /dev/shm/out --tls ...` on the large VM, with three storage nodes, in
memory. Each range is three runs, with every file checked. A fetch includes the command's start.

| GB/s | `outputs --fetch` | delivery, read back |
| --- | --- | --- |
| `--gb 3 --file-mb 250`, to a folder | 1.9 to 2.0 | 4.4 (one run) |
| `--gb 3 --file-mb 3000`: one output alone, to a folder | **0.70 to 0.79** | 1.40 (one run); 1.31 to 1.46 with 2 and 6 GB |
| `--gb 3 --file-mb 500 --s3`, to MinIO, all on an 8-core VM | **0.96** to 1.19 | **0.72** to 1.14 |

The target is 1 GB/s. One core checks an output's SHA-256, at 1.39 GB/s on the large VM, and a fetch takes 0.6 s to start. A fetch takes 16
outputs at once, and each node delivers four large ones at once. The first two rows' fetches buffered eight pieces of each output, where this release buffers three.

### The tape side

The tape side alone, with real storage nodes and TLS, on the large VM and in memory (`TMPDIR=/dev/shm`). Each range is three
runs of 2 to 6 s.

| what | figure | `python bench/...` |
| --- | --- | --- |
| From a site, 500 MB files | 8.2 to 8.4 GB/s; the gateway takes 0.2 cores and 88 MB | `tape_gateway.py --tls --files 64` |
| From the library, 200 MB files | 5.2 to 6.2 GB/s, in 110 MB | `tape.py --tls --nodes 6 --cartridges 24 --files 3 --time-scale 100000 --size-scale 10` |
| From the library, 0.5 MB files | 630 to 660 a second | `tape.py --tls --nodes 6 --cartridges 24 --files 150 --time-scale 1000000 --size-scale 4000` |

### What a task cost

A task costs 2.8 to 3.2 ms beyond its command (p99 5 to 7), or **2.2 to 2.5** beyond its function, from one start to the next in one slot, with the fetch and two fsynced copies:
`TMPDIR=/dev/shm python bench/overhead.py [--function]`, twice each, on 32-core VMs. The targets are 5 and 1.5 ms. On a disk, one run with a command gave 4.1 ms.

## Large sites, at `c20d9215`

The manual gave these before [requests were made cheaper](cheap-requests.md). Run their commands in that revision.

The next three benchmarks predate the inventory's index, and ran once, side by side on the large VM, with `POLARS_MAX_THREADS=4`. `python -m bench.commands --files N` has
three coordinators and one campaign of N open tasks, with nothing committed. Each time includes about 0.4 s of start-up.

| seconds | 1,000 files | 20 million |
| --- | --- | --- |
| `status`, `why`, `story`, `failures`, `outputs`, `audit`, `page` | 0.5 to 0.7 | 0.5 to 0.6 |
| `pause`, `resume`, `amend`, `limit`, `hold`, `drain`, `retry`; `defer` and `abandon` by name | 0.5 to 0.7 | 0.6 to 0.7 |
| `backup`, `cancel` | 0.5 to 0.6 | not timed |
| `outputs --fetch`, before the first byte | 1.3 | 2.8 |
| `submit`; the same again | 0.9 | 7.7; 6.4 |
| `plan`; with `--inventory` | 1.0; 1.2 | 8.1; 14 |
| `outputs --manifest`, as Parquet; as CSV; `--remainder` | 0.9 to 1.1 | 11; 24; 16 |
| `inventory add`, from Parquet; the same again | 1.1; 0.9 | 38; 25 |

`python bench/inputs.py DIR`, for a `joined` workload of 20 million files. Memory is the peak beyond the tables given.

| | where | seconds | GB |
| --- | --- | --- | --- |
| Read and check an inventory: Parquet; CSV | client | 10; 24 | 4.8; 8.2 |
| Compare it with an empty one; with itself | leader | 10; 10 | 3.7; 5.2 |
| Resolve a list; a task table; the same, shuffled | leader | 4.9; 5.3; 9.2 | 1.4 to 1.8 |
| Resolve `datasets = ["*"]`: one file to a task; five | leader | 2.8; 7.4 | 1.2; 2.1 |

`python bench/inventory.py 20000000` has an open campaign over them all. The leader never stalled for more than 0.5 s.

| | seconds |
| --- | --- |
| `submit`, with a shared input that depends on each task's own | 74 |
| `inventory add` of 2,000 files, which the campaign takes in | 49 |
| `inventory list`; with `--uncovered` | 1.9; 4.2 |
| `inventory correct`; `retire` | 35; 5.2 |

### A large inventory

`bench/bigopen.py` has three coordinators, and one open campaign that claims every file. Each range is two or three runs on the large VM **under a load of 70 to 150**,
so compare the columns, and not the seconds with the targets.

| | 2 million files | 20 million | target, at 200 million |
| --- | --- | --- | --- |
| `submit` of 100 files from all over the inventory, s: median; p99 | 0.05 to 0.07; 0.10 to 0.15 | 0.06 to 0.07; **0.11 to 0.14** | p99 0.1 |
| the same, while earlier ones run | 0.12; 0.18 to 0.24 | 0.11 to 0.14; **0.20 to 0.47** | p99 0.1 |
| `inventory add` of 2,000 files, median s | 0.42 to 0.68 | **0.53 to 0.76** | 0.3 |
| the same, if the campaign takes them in | 0.58 to 0.74 | 0.63 to 0.85 | 1 |
| `plan` of 100 files from the command line, s | 1.5 to 1.9 | 1.3 to **2.6** | 1.5 |
| failover, until a new request commits, s | 2.4 | 1.4 to 1.7 | 5 |
| restart of all, likewise | 7 to 9 | 14 to 15 | 60 |
| a coordinator's peak memory, with its children, GB | 0.7 | 2.8 to 3.0; 3.9 while 5 million are added | 24 |

`python bench/bigsite.py DIR --files 200000000 --campaigns 9000` takes half an hour, 36 GB of disk and 44 GB of memory. The first column is one such run, under a load of 20 to 30, without [some later changes](sealing.md#at-200-million-files).
The others are its steps, run one by one on ten cores of which a second cluster shared six, with the large campaign open. The last is also on a busier machine, with 1,000 or more requests waiting for slots, so it does not show the cost of ended campaigns alone.

| with 200 million files | 9,000 unfinished | the same; load 45 to 150 | and 100,000 cancelled; load 110 to 150 | target |
| --- | --- | --- | --- | --- |
| `submit` of 100 files: median; slowest of ten, s | slowest 0.095 | 0.05; **0.30**, the first | 0.04; **0.18**, the first | p99 0.1 |
| from eight threads at once: submits a second; p99, s | **50; 0.25** | **59; 0.25** | | 200; 0.1 |
| from eight processes, likewise | | **91; 0.17** | **44 to 51; 0.50 to 0.66** | 200; 0.1 |
| `inventory add` of 2,000 files, median s | 0.29 | **0.54** | **0.49 to 0.66** | 0.3 |
| the same, if the campaign takes them in: median; slowest of five | | 0.87; **9.3**, the first | **1.01; 2.9** | 1 |
| `plan` of 100 files, s | 1.0 | 1.1 | 1.0 | 1.5 |
| `status`: median; slowest, s | 0.054; **0.39** | 0.044; **0.33** | 0.09; **0.30 to 0.43** | 0.1 |
| failover, until a new read commits, s | 4.2 | **6.9** | **6.4 to 11.5** | 5 |
| restart of all, likewise | 55 | **62** | **68 to 86** | 60 |
| a coordinator's peak memory; a follower at rest, GB | peak 18.8 | 21.2; 8.9 | 20.9; 9.1 | 24 |
| `submit` of a task for every file, s | 36 | 41 | | |

A coordinator takes 12 GB of disk. Beside that campaign, one of 5 million tasks with four inputs each took 79 s to be accepted.

At 20 million, the index takes 0.8 GB of disk, and the blobs 0.3. Reading names from it took under 2% of the samples of a leader at 8,000 commits a second.

### Many campaigns

Three coordinators on a 32-core VM, with the drives lent out, and campaigns of 100 files. `python bench/bigsite.py DIR --files 2000000 --campaigns 1000 --campaign-seconds 4` submits from
eight threads of one process, with a new client each time. The two releases took turns, three times each.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| One `submit` alone, s | 0.95 to 0.99 | 0.05 to 0.08 |
| Submits a second | 1.1 to 1.2 | 24 to 39 |
| Their p99, s | 6.8 to 7.7 | 0.29 to 0.48 |

`python -m bench.lifetime DIR --unfinished 10000` has eight clients in processes of their own. It ran once, beside another cluster.

| with 10,000 unfinished | |
| --- | --- |
| Submits a second; p50 and p99 | 90; 0.08 and 0.15 s |
| The leader's CPU for each, without its resident processes | 5.8 ms |
| `status`, p50 and p99; with a search | 0.05 and 0.09 s; 0.04 and 0.06 s |
| `Client.campaign`, likewise | 0.013 and 0.03 s |
| Every campaign's row, a page at a time | 2.9 s |
| The leader at rest; its memory; a follower's | 0.08 cores; 0.8 GB; 0.5 GB |

Ended campaigns go to [the shelf](../docs/internals/formats.md). `python -m bench.ended 100000 200000000` has 100,000 of 100 outputs each in one process, and then a full pass. Times are CPU-seconds of one run, on a busy machine.

| with 100,000 ended | |
| --- | --- |
| Memory | 0.08 GB |
| Added to a failover, with the first `status` | 0.06 |
| Added to a restart, beside the reading of the inventory | 12 |
| Finding which of them read any of 1,000 files | 0.2 |
| Listing what one of twelve nodes should have, in short turns | 1.8 |
| Finding what a lost node had, likewise | 6.4 |
| A new leader's first checkpoint, in a thread | 4.5 |
| A pass over 200 million files: memory before and after it is shelved; that work, in turns of up to 0.12 | 3.9 GB; 0.013 GB; 20 |

On three real coordinators with 2 million files, 100,000 cancelled campaigns were put straight into the log. Each figure is one run, at a load of 45 to 60.

| | before | after |
| --- | --- | --- |
| Submits a second, from eight threads | 40 | 43 |
| `status`, median s | 0.05 | 0.03 |
| Failover; restart of all, s | 2.5; 8 | 1.0; **29** |
| A follower's memory after that restart, GB | 0.31 | **0.56** |

There, a request with four inputs a task was answered in a median of 0.064 s, and in 0.046 s beside 500,000 such tasks (`bench/bigopen.py`).

## Faults, herds and sites, from 0.2.0 to the development of 0.4.0

The manual gave these at `df948ecb`. They were measured on 0.2.0 or on various revisions since, and not on the released 0.4.0.

### Many staged files

```sh
python bench/staged.py leader --staged 10000000 --tls --all
python bench/staged.py node --staged 1000000
```

The first has three real coordinators, and plays 12 storage nodes and 200 workers that offer 2,000 results a second. The second has a real
storage node with real files, whose folder is in the page cache.

These are single runs on the large VM while it was overloaded, without `--tls`, with tasks of one input. No commit was wrong.

| with 10 million staged files | longest gap in commits, s | |
| --- | --- | --- |
| the leader is killed | 1.0 | One change of leader. Its first own attempt commits after 2.2 s |
| a storage node is lost; it returns | 0.4; 0.3 | |
| a campaign over all files is submitted | 0.4 | |
| two such campaigns are cancelled | 1.4 | 6.3 million files are deleted in 66 s |

With `--workload joined`, the new leader's first attempt commits after 2.8 s. The node with a million files is back 3.1 to 3.8 s after its start, in 0.2 GB.

With about four processes waiting for each core, three starts of that node took 6.1 to 7.6 s. A killed leader, with `--tls`, then gave a gap of 1.8 s and one change of leader,
whose first own attempt committed after **5.5 s**. That run was stopped before its commits were checked.

### A herd of pilots

Two runs for the leader and two for a follower, on a quiet 32-core EPYC VM. No attempt was repeated and no commit was wrong, of over a million. Each loss of the leader took one election.

| the machine of | its sockets | longest gap in commits, s | slowest `status`, s | half are back, s | all are back, s |
| --- | --- | --- | --- | --- | --- |
| the leader, paused | 7,500; 7,400 | 2.8; 2.8 | 4.1; 3.1 | 6.2; 5.2 | 11.3; 11.7 |
| the leader, killed | 10,800; 10,600 | 0.6; 0.7 | 0.7; 0.9 | 5.0; 4.9 | 10.0; 8.8 |
| a follower, paused | 5,000; 16,400 | 0.2; 0.3 | 2.0; 0.6 | 7.9; 10.2 | 11.5; 14.6 |
| a follower, killed | 2,800; 7,800 | 0.2; 0.3 | 0.5; 1.0 | 2.5; 3.2 | 4.3; 4.6 |

All four faults take about 195 s. One such run, on a host that withheld processors from the VM, had not ended at its limit of 205 s, and gave no figures.
Release 0.3.0 gave none in three runs of 100 s: in two, no coordinator led.

Between faults the leader uses 0.7 to 0.8 of a core, and all relays together 1.8 to 2.0. The pilots are played by 16 processes, which are full for a
second or two after each fault. They move no bytes, and the network is loopback.

### Overloaded storage nodes

**This release has no figure for 1,000 workers on separate machines.** `bench/overload.py` runs a real cluster with TLS and
100 workers on one machine, and starves its storage nodes. These runs shared a 32-core EPYC VM with other work, at a load
of 75 to 110, so they show whether nodes collapse, and not their speed.

```sh
python bench/overload.py FOLDER --slots 20 --kill-at 35
python bench/overload.py FOLDER --slots 40 --seconds 50 --nodes 3 --core 31 --file-bytes 80000 --files 2000 --readers 50
```

| load | tasks a second, in each 10 s | longest wait for a commit | a node's memory |
| --- | --- | --- | --- |
| small files, six nodes with a tenth of a core each, the leader killed | 204, 701, 451, 923, 731, 793 | 5.3 s at the start; 2.0 s at the kill | 107 to 121 MB |
| files of 80 kB, 4,000 slots, three nodes on one core | 0, 27, 184, 69, 245 | 13.5 s at the start | 113 to 202 MB |

In the first run no node was set aside. In the second, one was for a while.

### A site with mount rules

`python bench/site_pace.py` rehearses workloads from the library, and through the gateway from a site with CTA's
[mount rules](../docs/operating/tape.md#sites-with-mount-rules) and other users. The target is within 3% for the first two. The site took longer by:

| workload | on | |
| --- | --- | --- |
| `helix` | five seeds, on an 8-core VM | -1.4, 0.4, -0.1, 0.3 and 0.2% |
| `joined` | ten seeds, likewise | 0.2, 2.7, 1.4, 0.8, 1.4, 2.2, 1.8, **4.3**, 2.5 and 0.9% |
| `sparse` | three seeds, on a busy large VM | 0.3, 0.1 and 1.5 hours of about 20, under a rule that waits one |

### Unknown positions

`python bench/unknown_positions.py` rehearses a workload at that site with its positions, and [without](../docs/operating/inventory.md#unknown-positions). The cluster then knows
when each file was taken, as after a scan, or only its name. The benchmark derives those times from the workload's order of taking, and leaves `cartridge_bytes` unset without `--cartridge-tb`.
The target is 85% of the rate with positions. Each figure is one run, on a large VM that was loaded well past its cores.

| options | days with positions | with times | with names only |
| --- | --- | --- | --- |
| none: a fifth of Helix, in 120,000 files | 13.80 | 15.14 (91%) | 16.61 (**83%**) |
| `--seed 41 --time-scale 1500` | 13.69, at the usual scale | | 16.40 (**83%**) |
| the same, with `--cartridge-tb 6.7` | | | 16.02 (85%) |
| `--cartridges 300 --files 30000` | 3.57 | 3.92 (91%) | 4.18 (85%) |
| `--cartridges 300 --files 30000 --requests 30` | 3.66 | 3.90 (94%) | |
| `--workload joined --cartridges 300 --files 30000` | 3.58 | 4.01 (89%) | |
| `--workload sparse --files 300000 --time-scale 1500` | 0.84 | 0.90 (93%) | |

In the first row a mount reads 6,400, 600 and 290 GB, so the site makes ten or twenty times as many. The requests waited a median of 2.0 hours with positions, and 2.5 without.
These files have 27 to 67 GB. With 4 GB (`--cartridges 150 --files 250000 --time-scale 600`) it took 2.17 days with positions and 2.11 with times, so the
machine probably set that pace.

`python bench/scan.py 4000000` scans a made-up WebDAV server into a coordinator in 135 s, and again in 123. The client takes 0.9 GB.

### Faults

`python -m checker far DIR partial SEED` ([checker](../checker/README.md)), on 21 VMs: three coordinators of two cores, 12 storage nodes and two tape services
of one, and three workers and a client of five. It has 48 slots, TLS, default timers, a 24 MB cap, and five overlapping campaigns with a hot file and up to four
inputs a task. Five runs played 60 faults, 20 of them drawn at random, most for 30 s. Each cell is the worst of its row. Traffic went through tunnels, and the
machines' processors may differ by a factor of two.

| Fault | Played | No commit, s | No read, s | Pace | `status`, s | `submit`, s | Alarm, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| *target* | | *5* | *5* | *85%* | *5* | *10* | *15* |
| a storage node killed, paused, or its disk frozen | 5 | 0.5 | 3.9 | 93% | 0.5 | 4.2 | 7 |
| its disk stalling for 0.9 s at a time | 2 | 0.3 | 4.6 | 97% | 0.4 | 0.6 | **19** |
| at 2 Mbit/s | 2 | 2.3 | **5.2** | **72%** | 0.3 | 0.5 | 12 |
| cut off from the workers, tape or the coordinators, also one way | 6 | 1.0 | 3.8 | 85% | 0.4 | 1.7 | 7 |
| stopped in good order, for 40 s | 3 | **6.6** | 4.0 | **82%** | 0.5 | 0.8 | 6 |
| the leader cut off from the workers, storage, or tape and clients, also one way | 6 | 3.2 | 3.5 | 91% | 3.1 | 1.5 | 5 |
| its disk stalling | 4 | 4.0 | 4.5 | 98% | 4.7 | 3.9 | 9 |
| at 2 Mbit/s | 1 | 0.3 | 4.6 | 100% | **6.7** | 0.6 | **none** |
| a storage node and the leader, or three leaders in turn | 7 | 2.7 | 4.8 | **just under 85%** | 3.2 | 4.4 | 8 |
| the tape service on duty killed, paused, slow or cut off | 9 | 0.5 | 3.5 | 95% | 0.4 | 8.4 | 9 |
| a worker killed, paused, hung, slow or cut off | 9 | 0.4 | 4.0 | 88% | 0.5 | 0.6 | 12 |
| a follower paused; cut off from tape | 3 | 0.2 | 4.2 | 99% | 0.5 | 0.6 | 3; **none** |
| 5% of all packets lost; two cores for each machine | 3 | 0.3 | 4.9 | 97% | 1.2 | 0.8 | |

- *No read* counts only while claimed files are unread and the healthy nodes are under a quarter full. Drives rested for up to
  17 s when the slots were behind.
- *Pace* is the number of useful commands running, from 15 s on, against the usual for the healthy workers. A stretch of short tasks
  lowers it by a tenth with no fault.
- Only the struck node's files were read again, and none after a stop or a fault of 7 s. But a node that is lost together with the leader is
  awaited only for a mount, here 1.5 s, so some of its files are read again however brief the fault.
- The two runs with set clocks and a whole record, of 57,527 commits, kept every check. The other three broke `claims`. Clock skew
  [explains two](independent-check.md#the-three-runs-on-separate-machines). The third could be a lost record, or a bug that has since been fixed.
- With every process confined to two cores of one VM for 30 s (`lab DIR partial 4 all:overload`, twice), the leader stayed, no node was dropped, and commits stopped
  for 1.8 s at most. A `status` took up to 8 s, and a `submit` 20 s.

That table was measured without [races](../docs/operating/nodes.md), the leader's regular echoes and the alarm for a follower. With them, these faults have been
played only on one 32-core VM, which other work overloaded (`python -m checker lab DIR partial SEED storage:slow-net@30` and the like). Each cell is the worst of its row.

| Fault | Played | No commit, s | Pace | `status`, s | Alarm, s |
| --- | --- | --- | --- | --- | --- |
| a storage node at 2 Mbit/s | 7 | 1.2 | **55%** | 2.8 | 14 |
| its disk stalling | 5 | 0.7 | **59%** | 3.9 | 10 |
| stopped in good order, for 40 s | 1 | 0.5 | 85% | 1.4 | 7 |
| the leader at 2 Mbit/s | 4 | 2.0 | 99% | 3.0 | **17** |
| a follower cut off from tape, workers, storage or clients | 5 | 0.8 | **74%** | 3.2 | 9 |

The pace was about as low just before the three faults in bold. [The journal](slow-nodes.md#in-the-lab) has each run.

On six cores of their own, `relays 37` kept every check, with a longest gap of 5.0 s. `partial 371` had no gap over 3.1 s, but missed four limits: paces of **79%** and **77%** (85%), a `status` of **just over 5 s**, and a `submit` of **14.1 s** (10).
Six cores are [too few for its short tasks](slow-nodes.md#the-pace-that-stayed-low), with or without a fault. `everything 1` kept every check, with no gap over 4.8 s in a fault of a minority of coordinators. So did `stalls 1`. `pause 1` [**ran out of time**](../README.md#known-issues), twice.

`python -m checker lab DIR pilots 1`, once, on six cores: with four hosts of five failing a campaign, its commands of 3 s filled 95% of the sound host's time.
Tasks that took three times their `memory` at one stroke brought a pilot with a limit of 1 GB to 851 MB. No task was held.

The checker with `--produce` kept every promise on 13 VMs of two to eight cores, with five coordinators, the REST gateway, delivery to
MinIO and a restore: 10,492 commits, and 41 productions with a redo each. With two coordinators struck at once, commits stopped for
2.9 s at most. [The journal](independent-check.md#the-runs) lists the faults.

### Upkeep

`python -m checker lab DIR weeks SEED` follows [upkeep.md](../docs/operating/upkeep.md) on one VM: three coordinators, six storage nodes in three racks, 32 slots, 400 more pilots, TLS and default timers.
Campaigns, steps, redos and deliveries run throughout. Each figure is one run's longest time in which clients saw no commit, against a target of 5 s. No node or pilot ended.

| | on 8 cores of its own | on cores that it shared | a run that was cut short |
| --- | --- | --- | --- |
| every secret renewed, and three nodes restarted after the overlap | 1.2 | 2.1, 2.5, 2.3, 2.5, 1.3 | **6.7** |
| every coordinator moved, and then the leader killed | 1.6 | 1.4, 3.4, 3.7, 1.2 | 3.2 |
| a rack lost, with the leader, the tape service and two storage nodes | 2.9 | 2.9, 4.5, 3.1, 4.4 | **5.8**, 3.2 |

The last column's run had 8 cores, and shared them with another cluster during its first lost rack. The cause of its 6.7 s is not known, and its seed gave 2.5 s when played again.
[Two causes](commit-gaps.md) of long gaps have since been removed. With far too few processors, gaps still reach 20 s.

`lab DIR upgrade 1 OLD_CAROUSEL` upgraded 0.3.0 with redos begun and 175 claimed files staged. By tape's own journal none was read again, after a stop of 70 s.
Clients saw the first commit 19 s after the first storage node was started, of which the checker waits 7. A read that the stop cuts short is not counted.

### Steps

`python -m bench.steps --outputs 20000000 --files-per-task N` merges a finished campaign's outputs,
and then redoes all of them. Only the steps' part of the core runs: there is no log, and the ledger
answers at once. One run each, side by side on an 8-core VM. The leader's lease is 2.6 s.

| outputs to a task | 100 | 1 |
| --- | ---: | ---: |
| The leader's loop, for each output | 12 µs | 22 µs |
| Its longest turn | 0.07 s | 0.29 s |
| The redo's longest turn | 0.75 s | 1.3 s |
| Memory | 3.7 GB | 4.9 GB |

### Sent files

`python -m bench.sent --pilots N --bytes B`, once each on a busy machine: three coordinators with TLS, and a connection for each pilot, with no links or tasks.

| pilots | sent | all have it after | a coordinator's slowest answer meanwhile |
| --- | --- | --- | --- |
| 20,000 | 100 kB | 39 s | 100 ms |
| 1,000 | 19 MB | 36 s | 84 ms |

### A coordinator's memory

12 GB for Helix in full: 2.5 for itself and etcd, 3 for names and task lists, and 6 for the largest bulk job. The names have since moved to [the index](../docs/reference/performance.md#a-large-inventory).

## The manual before 0.6.0

These sections stood in the manual until it was shortened for 0.6.0. A section that names no release has figures of 0.4.0. *The large VM* is a 32-core AMD EPYC with 125 GB.

### Commits, before 0.6.0

`bench/coordinators.py` runs three real coordinators, with etcd, three witnesses, fsync and tokens,
on loopback. Load generators play the workers, 12 storage nodes and the tape service, and move no
bytes. A commit's *wait* runs from the end of its task until its worker hears the verdict, so it
includes the time for which a worker holds a report back. Afterwards every acknowledged commit is
looked up in the manifest. The target is 20,000 commits a second, with a p99 wait under 250 ms.

```sh
python bench/coordinators.py --warm-up 12 --seconds 12 --rate 20500 --processes 8 --tls --files 1200000
```

Three runs of each release in turn, on a quiet 32-core AMD EPYC VM, with 1,000 workers and 200,000 slots. No commit was wrong.

| release | commits a second | median wait, ms | p99 wait, ms | longest gap, ms | leader's cores |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 20,814 | 182 | **424** | 189 | 0.89 |
| | 20,474 | 145 | **483** | 214 | 0.85 |
| | 20,337 | 168 | **427** | 173 | 0.87 |
| 0.4.0 | **19,821** | 239 | **556** | 196 | 0.99 |
| | 20,985 | 330 | **680** | 215 | 0.98 |
| | 20,820 | 212 | **458** | 175 | 0.97 |

**In 0.4.0 the leader has no slack at this rate.** It takes 13% more CPU than in 0.3.0 ([where it goes](cost-of-a-commit.md)).
A rate above the 20,500 offered is a backlog being worked off.

`bench/leader_cost.py` times only the leader's own work, with no sockets or log, in a run that repeats exactly. Use it to judge a change to the path of a task.
On a quiet 32-core EPYC VM, a commit now costs **34 to 41 µs**, against 29 to 33 in 0.5.0 ([why](sweeps-in-batches.md#at-20000-commits-a-second)). The benchmark above was not run again, and the leader probably misses its target.

An earlier run had `--failover --files 2000000`. Commits resumed 2.2 s after the leader was killed, and passed the earlier
rate within 6 s. From 8 to 18 s they ran at 85% to 99% of it, since slots had stood idle.

#### Many staged files, before 0.6.0

`python bench/staged.py leader --staged 10000000 --tls --all` has three real coordinators, and plays 12 storage nodes and 200 workers that offer 2,000 results a second.
It ran once, on eight cores of a 32-core EPYC VM, with tasks of one input. None of its 307,537 commits was wrong.

| with 10 million staged files | longest gap in commits, s | |
| --- | --- | --- |
| the leader is killed | 0.6 | One change of leader. Its first own attempt commits after 2.1 s |
| a storage node is lost; it returns | 0.2; 0.2 | |
| a campaign over all files is submitted | 0.7 | |
| two such campaigns are cancelled | 0.9 | 6.4 million files are deleted in 58 s |

#### A herd of pilots, before 0.6.0

```sh
python bench/herd.py pause-leader kill-leader pause-follower kill-follower --seconds 20 --warm-up 3
```

It plays 20,000 pilots of ten slots on TLS, each living an hour, with 2,000 commits a second. It takes away one coordinator's machine at a time, with
its etcd member and its relays, for 20 s. A killed machine closes its connections, and a paused one does not. The targets are a commit and a `status`
within 5 s, all pilots back within 30 s, and no attempt repeated.

It ran once, on a quiet 32-core EPYC VM, and met every target. No attempt was repeated, and none of 371,001 commits was wrong. Each loss of the leader took one election.

| the machine of | its sockets | longest gap in commits, s | slowest `status`, s | half are back, s | all are back, s |
| --- | --- | --- | --- | --- | --- |
| the leader, paused | 7,600 | within the target; the figure was not kept | 2.8 | 6.6 | 12.3 |
| the leader, killed | 10,700 | 0.6 | 0.7 | 5.1 | 9.2 |
| a follower, paused | 5,600 | 0.3 | 0.5 | 7.8 | 11.5 |
| a follower, killed | 3,200 | 0.3 | 0.6 | 2.4 | 4.3 |

During a fault the leader uses 0.7 to 0.8 of a core, and all relays together 2.4 to 4.2. The pilots are played by 16 processes. They move no bytes, and the network is loopback.

### Real bytes, before 0.6.0

`python bench/realjob.py /dev/shm/job --tls --gb G --file-mb M` runs the whole job on the large VM: 24
drives faster than any machine, six storage nodes, a worker with 32 slots, and three campaigns that
read each byte 1.45 times. Checksums, fsync, two copies and the cap are on, and every output is
checked.

**Files of 200 MB** (`--gb 48`), with 0.5.0 and `86c5b3e5` in turns on one 32-core AMD EPYC VM without AVX-512, a fresh seed for each round, after its memory was touched.
A run took 7 to 21 s, which includes about 1 s for the start and end of two commands. The host was overloaded during 0.5.0's first run, and less so during its second and the peer's. CPU-seconds a GB are in brackets.

| GB/s | first round | second | third | target |
| --- | --- | --- | --- | --- |
| with TLS | **4.51** (5.7) | **4.63** (5.6) | **5.04** (5.3) | 6 |
| with `--open-data` | **6.12** (3.8) | | **6.78** (3.4) | 8 |
| 0.5.0 | 2.25 (7.9) | 3.72 (6.7) | 4.19 (6.3) | |
| nginx with curl | | 1.98 (13.1) | | half of ours |

In the quietest round the gain over 0.5.0 was 1.20 times with TLS, and 1.62 with the open channel. On a quiet host the peer has made 2.2 to 2.45.

The other sizes are 0.4.0's, at `e5ba5954`. Each round ran all rows in turn, with a fresh seed, on a fresh 32-core AMD EPYC VM without AVX-512, whose memory was touched beforehand.
A run took 10 to 20 s. The second round's host was overloaded at times. CPU-seconds a GB are in brackets.

| | | `--gb` | first round | second | third | target |
| --- | --- | --- | --- | --- | --- | --- |
| 10 MB, GB/s | this release | 32 | **3.07** (8.9) | **3.10** (8.5) | **2.94** (9.1) | 5 |
| | 0.3.0 | 11 | 1.14 (13.2) | 0.88 (16.5) | 1.06 (14.0) | |
| | nginx with curl | 24 | 1.53 (18.8) | 1.44 (19.8) | 1.42 (20.2) | |
| | times that peer's rate | | 2.0 | 2.1 | 2.1 | 2 |
| 0.5 MB, files a second | this release | 6 | **1,199** (45) | **1,084** (47) | **984** (51) | 2,000 |
| | with `--function` | 6 | **1,184** (33) | **938** (38) | **1,172** (34) | 6,000 |
| | 0.3.0 | 1.2 | 256 (104) | 178 (145) | 242 (113) | |
| | TaskVine 7.16 | 2 | 314 (24) | 348 (22) | 319 (25) | |
| | times that peer's rate, with commands | | 3.8 | 3.1 | 3.1 | 2 |

`bench/peers.py` runs the peers. nginx and curl stage, fetch, sum, fsync and store twice, as the cluster does. TaskVine moves the bytes over TLS, but has no tape, checksums, fsyncs or second copies.

| one run each, in the second round | GB/s | target |
| --- | --- | --- |
| `--gb 50 --file-mb 200 --in-place`, in 9 s | **5.34** (4.4) | 10 |
| `--gb 28 --file-mb 2000`, whose 14 files are too few for 32 cores | **2.49 (6.2)** | 7 (4) |
| the same on nginx with curl, in 46 s | 0.64 (9.5) | |

With large files the machine is the limit: the cipher, copies and checksums allow it 5.5 to 6.0 GB/s with TLS. The journal accounts for the time of [large files](memory-passes.md) and of [small ones](small-files.md).
On 204 small machines with their buffers in memory, the whole job held 6.93 GB/s for five minutes, with files of 250 MB and with the leader and a storage node killed. The 24 drives' limit was 7.00 GB/s.
With 26 drives the job held 7.49 GB/s. With files of 2 GB it reached only 5.6 to 6.3 GB/s. Each figure is from one run, and [the journal](where-the-time-goes.md#the-third-table) has the method.

### Fetching and delivery, before 0.6.0

`python bench/outputs.py /dev/shm/out --tls ...` with 0.4.0, on the third round's VM, with three storage nodes, in
memory. One run each, with every file checked. A fetch includes the command's start.

| GB/s | `outputs --fetch` | delivery, read back |
| --- | --- | --- |
| `--gb 3 --file-mb 250`, to a folder | 2.04 | 4.37 |
| `--gb 3 --file-mb 3000`: one output alone, to a folder | **0.92** | 1.39 |

The target is 1 GB/s. One core checks an output's SHA-256, at 1.35 GB/s there. A fetch takes 16
outputs at once, and each node delivers four large ones at once.

### Tape, before 0.6.0

The tape side of 0.4.0 alone, with real storage nodes and TLS, on that VM and in memory (`TMPDIR=/dev/shm`). Each figure is one
run of only 1 to 3 s.

| what | figure | `python bench/...` |
| --- | --- | --- |
| From a site, 500 MB files | 10.4 GB/s; the gateway takes 0.13 cores and 93 MB | `tape_gateway.py --tls --files 64` |
| From the library, 200 MB files | 10.0 GB/s, in 103 MB | `tape.py --tls --nodes 6 --cartridges 24 --files 3 --time-scale 100000 --size-scale 10` |
| From the library, 0.5 MB files | 4,350 a second | `tape.py --tls --nodes 6 --cartridges 24 --files 150 --time-scale 1000000 --size-scale 4000` |

#### Serpentine tape, before 0.6.0

These times are calculated from [CTA's costs](../docs/operating/tape.md#serpentine-tape), and no drive was measured. The first table is for one visit to an LTO-9 cartridge, with its mount
(`python bench/visit_order.py --seed 101 --lkh`). Other orders are given as multiples of the leader's. LKH is a near-exact solver, and no order can beat the referee's bound.

| scattered files | the leader's order | by position | nearest first | LKH | bound | CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| 10 of 2 GB | 539 s | 1.45 | 1.09 | 1.000 | 0.965 | 1 ms |
| 50 of 2 GB | 1,227 s | 2.26 | 1.14 | 1.000 | 0.982 | 2 ms |
| 200 of 2 GB | 3,741 s | 2.57 | 1.11 | 0.999 | 0.987 | 5 ms |
| 1,000 of 2 GB | 15,000 s | 1.91 | 1.10 | 0.992 | 0.989 | 14 ms |
| 3,000 of 2 GB | 33,253 s | 1.21 | | | 0.994 | 37 ms |
| 10 of 100 MB | 511 s | 1.39 | 1.04 | 1.000 | 0.949 | 1 ms |
| 200 of 100 MB | 2,901 s | 3.10 | 1.06 | 0.993 | 0.972 | 13 ms |
| 1,000 of 100 MB | 10,767 s | 2.46 | 1.09 | 0.992 | 0.983 | 32 ms |
| 100,000 of 100 MB | 50,194 s | 1.00 | | | 1.000 | 50 ms |
| 50 of 20 GB | 3,553 s | 1.37 | 1.06 | 1.000 | 0.992 | 1 ms |
| 200 of 2 GB, in runs of ten | 1,658 s | 1.29 | 1.68 | 1.000 | 0.988 | 1 ms |

`workloads.py sparse --cartridges 300` with `wraps = 112` ends in 10.2 to 10.4 hours, against 19.7 in release 0.5.0 and a bound of 8.8.
[The journal](serpentine-rules.md) has the bad weeks and the crowds of requests on serpentine tape, and under a site's mount rules.

#### Unknown positions, before 0.6.0

`python bench/unknown_positions.py --cartridges 300 --files 30000` rehearses a workload at a site with CTA's [mount rules](../docs/operating/tape.md#sites-with-mount-rules) and other users, with its positions and [without](../docs/operating/inventory.md#unknown-positions).
The cluster then knows when each file was taken, as after a scan, or only its name. The benchmark derives those times from the workload's order of taking.
The target is 85% of the rate with positions. It ran once, on four cores of a 32-core EPYC VM.

| | with positions | with times | with names only |
| --- | --- | --- | --- |
| Days | 3.63 | 3.90 (93%) | 4.20 (86%) |
| GB read in a mount | 6,400 | 660 | 350 |

### Faults, before 0.6.0

```sh
python -m checker lab DIR partial 371 storage:slow-net@30 leader:slow-net@30 storage:kill,leader:kill@30
```

This [lab](../checker/README.md) has three coordinators, 12 storage nodes, 48 slots, TLS and default timers. It ran once, on 14 cores of a 32-core EPYC VM, and kept every check over 12,859 commits.

| Fault, for 30 s | No commit, s | No read, s | Pace | `status`, s | `submit`, s | Alarm, s |
| --- | --- | --- | --- | --- | --- | --- |
| *target* | *5* | *5* | *85%* | *5* | *10* | *15* |
| a storage node at 2 Mbit/s | 0.3 | 2.3 | 100% | 0.2 | 0.7 | 9.8 |
| the leader at 2 Mbit/s | 3.6 | 4.7 | 98% | 3.5 | 0.4 | 7.5 |
| a storage node and the leader killed | 0.8 | 1.9 | 85% | 0.6 | 5.3 | 6.1 |

*No read* counts only while claimed files are unread and the healthy nodes are under a quarter full. *Pace* is the number of useful commands running, from 15 s on, against the usual for the healthy workers.

The ten faults that this seed draws were played only on six cores, which are [too few for its short tasks](slow-nodes.md#the-pace-that-stayed-low). That run had no gap over 3.1 s, but missed four limits:
paces of **79%** and **77%**, a `status` of **just over 5 s**, and a `submit` of **14.1 s** beside a slow worker. With 16 cores, [both take under 1 s](stalls-on-starved-cores.md) beside such a worker.

Also on six cores, `everything 1` and `stalls 1` kept every check. `pause 1` [**ran out of time**](../docs/reference/known-issues.md), three times.
In `pilots 1`, four hosts of five failed a campaign, and its commands filled 92% of the sound host's time. Tasks that took three times their `memory` brought a pilot with a limit of 1 GB to 920 MB.

#### Upkeep, before 0.6.0

`python -m checker lab DIR weeks 41` follows [upkeep.md](../docs/operating/upkeep.md): three coordinators, six storage nodes in three racks, 32 slots, 400 more pilots, TLS and default timers.
Campaigns, steps, redos and deliveries run throughout. It ran once, on six cores of the large VM, and kept every check.

| | longest time with no commit, s (target 5) |
| --- | --- |
| every secret renewed, and three nodes restarted after the overlap | 1.5 |
| every coordinator moved, and then the leader killed | 1.5 |
| a rack lost, with the leader, the tape service and two storage nodes | 3.1 |

`lab DIR upgrade 42 OLD_CAROUSEL` upgrades a cluster with redos begun, in a stop of 70 s. Its last run kept every check, and had no commit for 85 s.
The run before it had none for 102 s, and **broke four checks**: `goes_on`, `delivers`, `frees_outputs` and `restores_productions`. [The causes](independent-check.md) lay in the checker.

### Commands and inputs, before 0.6.0

In 0.4.0 a task costs 2.5 ms beyond its command (p99 4.7), or **2.4** beyond its function (p99 5.0), from one start to the next in one slot, with the fetch and two fsynced copies:
`TMPDIR=/dev/shm python bench/overhead.py [--function]`, once each, on a quiet 32-core VM. The targets are 5 and 1.5 ms.
[Tracing](../docs/internals/attempts.md#tracing) costs more for a script, which has more processes: `bench/task_cpu.py` gives [the CPU time of several shapes](cut-outputs.md#cost).

The other figures of this section are 0.4.0's. Each is one run on ten shared cores of the large VM, **under a load of 30 to 85**.

`python -m bench.commands --files N` has three coordinators and one campaign of N open tasks, with nothing committed. Each time includes about 0.4 s of start-up.

| seconds | 1,000 files | 20 million |
| --- | --- | --- |
| `status`, `why`, `story`, `failures`, `outputs`, `audit`, `page` | 0.6 to 0.7 | 0.5 to 0.7 |
| `pause`, `resume`, `amend`, `limit`, `hold`, `drain`, `retry`; `defer` and `abandon` by name | 0.5 to 0.9 | 0.5 to 1.6 |
| `backup`; `cancel` | 0.5; 0.4 | 1.1; 3.2 |
| `outputs --fetch`, before the first byte | 0.9 | 5.4 |
| `submit`; the same again | 1.1; 1.0 | 2.7; 3.2 |
| `plan`; with `--inventory` | 1.2; 1.4 | 5.6; 42 |
| `outputs --manifest`, as Parquet; as CSV; `--remainder` | 0.9 to 1.1 | 14; 28; 17 |
| `inventory add`, from Parquet; the same again | 1.3; 1.1 | 60; 80 |

`python bench/inventory.py 20000000` ran beside that. Its open campaign has a shared input that depends on each task's own. The leader's longest stall was 1.1 s.

| | seconds |
| --- | --- |
| `submit` | 101 |
| `inventory add` of 2,000 files that the campaign lists, while it is still queued | 18 |
| `inventory list`; with `--uncovered` | 3.7; 4.8 |
| `inventory correct`; `retire` | 101; 0.1 |

#### A large inventory, before 0.6.0

The site has three coordinators, and one open campaign that claims each of 200 million files. It takes 36 GB of disk and about 32 of memory.
These figures are from the development of 0.6.0, on the large VM **under a load of 30 to 50**. Each is one run.

```sh
python bench/bigopen.py DIR --files 200000000   # builds it, in 15 minutes
python bench/bigopen.py DIR --parts submits faults crowd
```

| With 200 million files | | Target |
| --- | --- | --- |
| `submit` of the open campaign, s | 19 | |
| `submit` of 100 files from all over the inventory, s: median; slowest of 100 | 0.046; 0.091. An earlier run had 0.039; **0.17** | p99 0.1 |
| `plan` of 100 files from the command line, s | 1.3 to **1.6** | 1.5 |
| Failover, s: until a new request commits; until the large campaign has committed 16 more | 4.0; **7.1** | 5 |
| Restart of all, until a new request commits, s | 22 to 48 | 60 |
| A coordinator's peak memory, with its children, GB | 13.5 | 24 |

In 0.4.0, an `inventory add` of 2,000 files took **0.44** s against a target of 0.3, and 100,000 ended campaigns added 4 to 13 s to a restart.

#### Many campaigns, before 0.6.0

The run then submits 10,000 requests of 100 files while the drives are lent out, and lets them run on eight slots. [The journal](short-steps.md) says what stands in the way.

| With 10,000 unfinished | | 0.4.0 | Target |
| --- | --- | --- | --- |
| From eight threads, with a new client each time: submits a second; p99, s | **110; 0.20** | 90; 0.20 | 200; 0.1 |
| `status` while they wait for tape, s: median; slowest of 100 | 0.087; 0.17 | 0.065; 0.19 | slowest 0.5 |
| The same, while their million files are staged | 0.17; 0.37 | 0.34; 2.8 | 0.5 |
| The same, once all are staged | 0.13; 0.30 | 0.082; 0.49 | 0.5 |
| Slots busy | 100% | 99 to 100% | all |
| Failover, s: until `status` answers; until a new request commits | 3.8; **9.2** | 7.7 to commit | 5 |
| Restart of all, until a new request commits, s | 32 | 65 | 60 |
| A coordinator's peak memory, GB | 11.1 | 16.8 | 24 |

Ended campaigns go to [the cold store](../docs/internals/formats.md). `python -m bench.ended 100000 200000000` has 100,000 of 100 outputs each in one process, and then a full pass. Times are CPU-seconds.

| with 100,000 ended | |
| --- | --- |
| Memory | 0.08 GB |
| Added to a failover, with the first `status` | 0.07 |
| Added to a restart, beside the reading of the inventory | 4.8 |
| Finding which of them read any of 1,000 files | 0.3 |
| Listing what one of twelve nodes should have, in short turns | 2.0 |
| Finding what a lost node had, likewise | 6.5 |
| A new leader's first checkpoint, in a thread | 4.0 |
| A pass over 200 million files: memory before and after it is paged out; that work, in turns of up to 0.2 | 3.9 GB; 0.009 GB; 17 |

#### Sent files, before 0.6.0

`python -m bench.sent --pilots N --bytes B`, once each, all on four cores of a 32-core EPYC VM: three coordinators with TLS, and a connection for each pilot, with no links or tasks.

| pilots | sent | all have it after | a coordinator's slowest answer meanwhile |
| --- | --- | --- | --- |
| 20,000 | 100 kB | 69 s | 171 ms |
| 1,000 | 19 MB | 37 s | 125 ms |

### Not measured, before 0.6.0

These benchmarks have no figure for this release. [The journal](earlier-figures.md) has their last results.

| what | how |
| --- | --- |
| a coordinator's memory and commands, with 20 million files | `python bench/coordinators.py --files 20000000 --slots 20000 --rate 5000 --commands --more 2 --failover --tls` |
| 1,000 workers on separate machines | [architecture.md](../docs/internals/architecture.md) |
| the simulator's own time and memory | [simulation.md](../docs/operating/simulation.md#carousel-simulate) |
| the scheduler with several libraries | `python bench/libraries.py helix scenario`, then `carousel simulate` and the referee |
| what [yielding](../docs/concepts/scheduling.md#yielding) gains | `python bench/holdups.py hold stalled` |
| a real cluster against the simulator | [simulation.md](../docs/operating/simulation.md#rehearsals), and `python bench/crowd_rehearsal.py DIR` |
| the log's writes and failovers | [testing.md](../docs/internals/testing.md#trying-the-log-by-itself) |
| files of 10 MB and 2 GB, read in place | `python bench/realjob.py DIR --tls --in-place --file-mb M` |
| what one worker takes in | `python bench/intake.py --file-mb 100 --seconds 4` |
| drives at their real speed, on separate machines | [`bench/timing`](../bench/timing/README.md) |
| delivery to S3 | `python bench/outputs.py DIR --tls --gb 3 --file-mb 500 --s3` |
| a storage node's start with a million files | `python bench/staged.py node --staged 1000000`, which was stopped unfinished after 180 s |
| what a step costs the leader | `python -m bench.steps --outputs 5000000`, which had printed nothing after 340 s on one core |
| overloaded storage nodes | `bench/overload.py` |
| a site with mount rules against the library; a large scan | `bench/site_pace.py`; `bench/scan.py` |
| other faults, and faults on separate machines | `python -m checker far DIR partial SEED` |
| storage nodes under tiny tasks | `python bench/bytes.py small` |
| one process's links to 1,000 nodes | `python bench/link.py --tls` |
