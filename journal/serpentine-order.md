# The order of reads on serpentine tape

Every time here is calculated from CTA's fitted costs of a locate ([docs/operating/tape.md](../docs/operating/tape.md#serpentine-tape)). No drive was measured.

## The problem

With `wraps`, release 0.5.0 charged the right costs, but still read by position. The workload `sparse` with 300 cartridges took 19.7 hours, of which 73% were locates. On linear tape it takes 7.3.
A visit is an asymmetric travelling salesman's problem. The leader solves it on its event loop, for 10 to 100,000 files.

## What makes it small

Another wrap costs at least 11 s. So a file that is under 9 s ahead on the same track is nearly always the best next file, and such files are joined into a *run*.
The more files a visit has, the longer the runs get. Random files on LTO-9 never give more than about 2,300 runs, and a dense pass is one run.

## Options

The table gives the visit's time over that of LKH, a near-exact solver, and the CPU time. The visits are on LTO-9, with the seeds that were used for tuning.
*Exchanges* swap two adjacent stretches of the tour until none gains. That is the only move with three cuts that keeps each stretch's direction.

| | 50 of 2 GB | 200 of 2 GB | 1,000 of 2 GB | 50 of 100 MB | 200 of 100 MB | 1,000 of 100 MB |
| --- | --- | --- | --- | --- | --- | --- |
| One lap out and home, then exchanges, in blocks of 128 runs (e063e6dd) | 0.1%, 0.6 ms | 2.7%, 6 | 5.6%, 36 | 0.2%, 1.3 | 3.7%, 3 | 7.5%, 18 |
| The same in blocks of 256 | 0.1%, 0.6 | 1.4%, 15 | 4.2%, 112 | 0.2%, 1.2 | 0.5%, 5 | 4.4%, 45 |
| An assignment with its cycles patched, in blocks of 256 | 0.4%, 0.6 | 0.2%, 3 | 2.6%, 15 | 3.5%, 1.5 | 2.1%, 4 | 3.6%, 12 |
| That, then exchanges | 0.1%, 0.9 | 0.1%, 4 | 2.6%, 26 | 1.8%, 2.3 | 1.3%, 7 | 3.4%, 24 |
| That in one block | 0.1%, 0.9 | 0.1%, 5 | 0.3%, 76 | 1.8%, 2.1 | 1.3%, 7 | 0.8%, 84 |
| The better of both starts, then exchanges, a block for each band | 0.2%, 1.3 | 0.1%, 6 | 1.5%, 19 | 0.3%, 2.5 | 1.4%, 12 | 1.4%, 30 |
| Runs joined up to 9 s, not 11 | 0.1%, 1.5 | 0.1%, 5 | 1.0%, 24 | 0.3%, 2.4 | 1.8%, 13 | 0.9%, 38 |
| **Both starts improved, if within 5%** | 0.1%, 2.0 | 0.1%, 6 | 1.0%, 17 | 0.2%, 2.2 | 0.6%, 15 | 0.9%, 48 |

- The assignment is both better and quicker than a search, since a read moves the head on and so makes the costs asymmetric. Small files make the costs nearly symmetric. The assignment then falls into pairs, and one lap is the better start.
- Blocks of equal size lost 2.6% because most of them straddled two bands.
- LKH is no oracle. On 1,000 files in runs of ten, one trial of LKH was 7% slower than our order. The [lower bound](serpentine-bound.md) is the surer yardstick.

[docs/reference/performance.md](../docs/reference/performance.md#serpentine-tape) has the result on a fresh seed, beside the simple orders in `bench/alternatives/read_orders.py`.

## What stands in the way

The order is within 0.8% of LKH, and within 0.3 to 5% of a proven bound. One block for all bands would gain 0.7% on 1,000 files, for three to four times the CPU time.
Evenly spaced files make the assignment slow, because of ties: 0.12 s for 1,600 files on LTO-9, and 0.44 s for 5,600 on LTO-10, in one step. Such a visit lasts 5 to 15 hours.
The first ordered visit of a process also imports SciPy's solver, which takes 0.15 s.

The real limit is our knowledge of the tape. These are the times of our order over the time by position, if the true wraps are longer or shorter than we think:

| files of 2 GB | exact | off by 0.02% | 0.1% | 0.5% | 2% |
| --- | --- | --- | --- | --- | --- |
| 10 | 0.67 | 0.67 | 0.69 | 1.00 | 0.94 |
| 50 | 0.42 | 0.44 | 0.53 | 0.88 | 0.98 |
| 200 | 0.39 | 0.41 | 0.47 | 0.73 | 1.01 |
| 1,000 | 0.52 | 0.53 | 0.57 | 0.79 | 1.29 |
| 3,000 | 0.83 | 0.85 | 0.89 | 1.10 | 1.56 |

Only the drive knows where its wraps end. So a gateway assumes that its site reorders, asks by position, and hands over the whole visit.
The first version sent our order to such sites too. That would have shuffled tranches, whose positions are guesses.
A simulated site that reorders takes `sparse` in the same time as our own order does. With only 30 files on order at a time, its locates took 18% longer.

The first version also shuffled a dense pass whose estimated positions overlapped, since every next file seemed to lie behind the head. A file now ends where the next begins, at the latest.

## The price without the order

Forecasts and shares need the price of thousands of visits. In a good order, a move to another wrap costs about the same everywhere, so each file is charged the lesser of its move by position and `HOP_S`.
The visit also winds once to its farthest file and back. Fits gave 12.0 s for a thousand files and 12.5 s for two hundred. With the better order, `HOP_S` is 12.0. From 10 to 100,000 files, the estimate is within 7% of the price.

## In the scheduler

See [serpentine-rules](serpentine-rules.md).
