# Does a bad week on a real cluster match its simulation?

## The problem

The scheduler's figures for bad weeks all came from the simulator, where messages, the log and failovers take no time.
A real cluster should end within 5% of those figures, with the leader and a storage node killed at the peak.

## The run

`python bench/week_rehearsal.py trains DIR --seed 5601` repeats the run. The script was written while its steps ran by hand, at 81d249f5, and only its comparison ran as part of the script.

The week is `trains` in full: 99,816 files, 67,534 tasks, 600 requests and 145 workers. The cluster had three coordinators and three storage nodes.
The time scale was 300, so the run took 26.5 minutes, and the 10 s for which both nodes were dead stand for 50 minutes.

| | simulated | real | |
| --- | --- | --- | --- |
| days | 5.365 | 5.525 | **+3.0%** |
| mounts | 2,282 | 2,375 | +4.1% |
| `phys` ends on day | 4.659 | 4.916 | +5.5% |
| `lite` | 4.309 | 4.743 | +10.1% |
| `jets` | 4.799 | 4.854 | +1.1% |
| the urgent campaign | 2.546 | 2.546 | 0.0% |
| a request's wait in minutes: median | 24.9 | 26.8 | +7.6% |
| p99 | 53.1 | 56.8 | +7.0% |
| largest | 73.1 | 79.8 | +9.2% |

The week's end meets the target. Two of the productions and the requests' waits are over 5% late. The rehearsal's own checks and the referee found no violation.

## What the figure does not show

- It is one run of one week and one seed. The simulator's own spread between nearly equal runs was not measured.
- The machine was shared, at a load of 130 to 290 on 32 cores, and its host took up to 40% of the time. At this scale, a delay of 100 ms is half a minute.
- The real run was already about 2 hours behind before the faults. So the faults are not the main cause of the 3.8 hours. [An earlier study](rehearsal-scale.md) traced such a lag to messages and fsyncs. This lag was not traced.
- A fault is placed by the share of tasks that have committed. So the nodes died at 37.8 hours, and not at 35.5, the middle of the hour with the most requests.
- The storage node returned with its disk, before its write-off.

A first attempt was ended after 5 hours of the week, before any fault. The leader had too little CPU, and had lost touch with half of the workers.
