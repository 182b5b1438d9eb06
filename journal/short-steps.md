# Short steps

**Problem.** A leader that is silent for 2.6 s loses its lease, and every answer waits behind the step that is under way. The steering had work that grew with the buffer or with the number of campaigns, and did it in one step.
Two tests that bounded such work had been [deleted with the old scheduler](review-of-tests-with-the-steering.md). With 10,000 campaigns, the slowest `status` took 2 s.

## Work that grows with the files

These were found by reading. Each has a test that counts the work of one step, or of one plan, unless it says otherwise.

| Work | Before | Now |
| --- | --- | --- |
| A linked campaign's recount, after a failover or the return of an old disk | Every task whose inputs were staged was pinned and then opened, one by one | Such tasks are marked with arrays. Pins are counted for 8,192 pairs of a file and a task in a step |
| A new leader opens half-read tasks | 16,384 for each campaign, found by going through the whole buffer | 512 in a step, found from the pins |
| A sweep leaves out a stalled sharer's files | A whole cartridge in one step | 8,192 files in a step |
| A lost node's files | A call for each file | A call for each pin or loan among them. No test |
| A plan beside a campaign that does not fit | A trial for each waiting campaign, and a trial is a whole proof | Ever more are tried together while they fit. 130 requests take under 30 trials |
| A plan in which no request fits | Likewise | After eight refusals, only requests of under half the size are tried |

The sweeps go on during a recount. A pin is counted from the marks of that moment, and commits keep it right from then on. So the limits on pins are too lenient for a moment, and the guard is not affected.
A recount that is asked for meanwhile waits for the first to end. One that began anew each time might never have ended.

Leaving requests out untried is a heuristic. A request that would fit can wait behind eight smaller ones that do not. It is tried once those have come in.

A rush of linked requests needs no plan at all while [room can be promised](one-scheduler-port.md#the-proof-stays-the-guard). Past that, each plan still costs a whole proof, beside the loop. The proof was not made incremental.

## Work that grows with the campaigns

`bench/bigopen.py --parts crowd` submits 10,000 requests, stages their million files, and kills the leader. A profile showed where the time went, and did not explain the slowest answers.
A thread that noted the loop's stack whenever the loop was 60 ms late did explain them.

| Seen | Done |
| --- | --- |
| One search for cycles took 1.6 s, since it waited for 2 million new objects | It waits for 250,000, and takes under 0.2 s |
| An answer needs an append, and each of the append's round trips waited behind a step of 0.1 s | A step gives way to an append for twice the last step's time, up to 0.25 s |
| Requests' files are ordered one by one, and 1,024 took 0.1 s | Beside 1,000 campaigns, a step orders 256 |
| Each answer added up all campaigns' cartridges: 8% of the loop | The sum stands for a second for each thousand campaigns |
| The steering's tick passed over all campaigns each second: 16% | Ticks are spaced by 0.5 ms a campaign. A real library's ticks are ten minutes apart anyway |
| A round took 0.3 to 0.6 s | It is spread over several steps, and asks the gate only about campaigns whose group has no slot |
| A changed limit woke all campaigns: 0.4 s | 1,024 in a step, the most urgent first |
| A new leader scanned 131,072 staged files in a step, with 4,000 campaigns among them: 0.5 s. A new request needs about ten steps | The portion shrinks with the number of campaigns |
| That request was indexed after all the others, and then waited up to 3 s for the next line-up for slots | The most urgent are indexed first. A newcomer that outranks the crowd causes a line-up |
| With 200 million files, a new leader's first `status` went through all tasks' outputs: 0.6 to 1.7 s | Pages with no commit are passed over. A campaign that is half done still costs half of that |

Each column is one run with 2 million files, at a load of 40 to 60 on 32 cores. So only large differences count, and the changes were not measured one by one.

| Seconds | Before | With the sum, the tick and the newcomer | With all but the round |
| --- | --- | --- | --- |
| `status` while files are staged: median; slowest of 100 | 0.49; 2.1 | 0.64; 2.4 | 0.21; 0.83 |
| `status` once all are staged | 0.16; 0.98 | 0.18; 0.66 | 0.13; 0.64 |
| Failover: until `status` answers; until a new request commits | 4.9; 15.1 | 5.5; 11.9 | 4.5; 6.6 |

With 200 million files, the changes to the round and to the first `status` and a load of 30 in place of 45 took the slowest `status` from 0.82 to 0.37 s. A new request committed 9.7 s after the kill before them, and 9.2 s after them.

The middle column was the wrong guess that the largest shares of the profile made the answers slow. They were slow because the steps were long.
[performance.md](../docs/reference/performance.md#many-campaigns) has the figures with 200 million files.

## What is left

- **A failover beside the crowd misses its 5 s.** The election takes 0.3 s. The new leader then makes 10,000 queues, indexes and weighs them, and lists a million ready tasks, which was about 10 CPU-seconds on the busy machine.
  The new request needs a dozen steps among that work, and then a slot behind tasks of 1 s. Followers that kept those structures would remove the work. That was not built.
- **The p99 of `submit` in a rush is 0.2 s, and not 0.1.** The leader held the interpreter for two thirds of the time, and the eight clients were threads of one process. It was not traced further.
- A pass over 10,000 campaigns takes 20 to 100 ms, mostly in waiting for memory. Rounds, ticks, line-ups and the count of room each make such passes, and several can fall into one step. Columns by campaign would end that.
- The hourly search for cycles goes through all objects at once. By the figure above it takes over a second beside such a crowd.
- While a storage node is away, each submission and each round goes through that node's files, to say who waits for the node. That took 0.3 s.
- A step that reads tape too is weighed against the whole buffer at each tick.
