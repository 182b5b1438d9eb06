# The page and `why`, with 10,000 campaigns

A model tester could not find a campaign among 90, saw no failure anywhere, and found one green that failed 30% of its attempts.

## What the leader does, and what the browser does

The leader already paged `status`. So the page only passes on a search, a state, a group, an order and an offset, and keeps the order that it gets.
To fetch all rows and sort them in the browser was not built: all rows take 2.9 s, and the page asks every 2 s.

Paging had made two tiles wrong. They summed the listed rows, so a search changed the site's "committed" and "ready". They now take the sums from the groups' rows.

| where the groups' figures come from | verdict |
| --- | --- |
| `usage` | It passes over every campaign that there has ever been, and knows no drives or buffer. Not used |
| Counts that each event keeps up | Work for every commit, for a figure that few read. Not built |
| A pass over the unfinished, kept for a second for each 2,000 of them | Chosen. It was under 1% of a profile of the leader at 10,000 |

The bars show this moment, and shares are promised over a day. The metrics have the same figures, for whoever wants a day's mean.

Failures are fetched when somebody clicks, and once, since the rates by host read the ledger.

## A request's wait

A request had a forecast only if its run time was known, and few people give an estimate. So `why` now says when the files should be staged, which needs only the tape.
What it said within 20 s of each submission was compared with what happened, in the first days of the simulated workloads, on seed 11.

| | requests | actual ÷ said: 5%, median, 95% | within a factor of two |
| --- | --- | --- | --- |
| `picks`, as first written | 2,067 | 0.91, 1.93, 2.87 | 54% |
| `picks` | 2,067 | 0.75, 1.11, 2.69 | 90% |
| `analysis` | 1,470 | 0.83, 1.40, 2.22 | 90% |

The first guess took reads that were on order to be half-way. But most are ordered at once, and have the whole visit before them. The figure is now too high
by up to one visit near the end. `analysis` was not used to choose that.

## What only a real crowd showed

The benchmark's 9,000 campaigns wait for tape. With 10,000 that waited for *slots*, turning a page took 37 s, and the leader spent 89% of its time
in `why`: each row searched all campaigns for its rivals. Two more such searches lay behind that one, for who holds the buffer and for whether anyone is working.
Each is now made once for an answer, and a test counts the passes.

After that, and with [cheaper steps](many-campaigns.md#a-crowd-that-waits-for-slots), one run on a busy machine had the page open in 1.0 s, turn in 1.3 s, sort in 1.7 s,
search in 1.9 s and show failures in 0.6 s, all through a driven browser. `carousel why` took 0.8 s, the same from Python 0.13 to 1.1 s, and a page of `status` 0.2 s.
