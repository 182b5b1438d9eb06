# What makes the longest gaps in commits

**Problem.** A renewal in the lab once had a gap of 6.7 s, and a killed leader one of 5.1 s, against a limit of 5. The nodes' logs of both were gone, so what follows are causes of such gaps, and not proven causes of those two.
A gap is the time in which no `status` showed a new commit. All runs were on one VM that other work kept full.

**A status in every turn of the loop.** In `yields 2` on three full cores, a new leader was elected in 1 s, and tasks ran on throughout. But each `status` then took up to 6.9 s, and a bare `/v1/member` 1 to 2 s.
An append needs many turns of the loop. With ten callers a second, slow turns each had a new status to work out. The forecast's thread had a quarter of the interpreter's time too,
since it rested only for a loop that used over 40% of a core, and a starved one never gets that.

Now a caller waits for an append that is over 0.1 s old, for a second at most. It loses little, since its answer needs the next append anyway, and all who waited share one answer. A late append also rests the forecast.
The two were not measured apart, and the other work on those cores differed from run to run.

| the leader is killed in `yields 2`, on three cores | longest gap, s |
| --- | --- |
| before: two kills of a run that shared them with another lab | 7.3, 12.1 |
| before: the first kill of a second run | 5.5 |
| after: the three kills of one run | 1.8, 2.8, 2.4 |

With 20,000 pilots on a quiet machine, one run each, the slowest `status` was 4.1 s before and 3.1 s after for a paused leader, and 0.7 and 0.9 s for a killed one. The gaps did not change.

**Two failovers in a row.** In `weeks 3 renew` the leader made way for a coordinator that had yet to replace its own member, and which resigned 2 s later. That gave the run's longest gap, 2.3 s.
A leader now waits 15 s from the renewal, or from its election. It also moves etcd's lead before it resigns. That used to come afterwards, with half a second's patience, while the process was collecting its old catalog.
A miss there would add an election of etcd's to the failover; none was seen. In the next run of `weeks 3` the renewal changed the leader once, and the leader went last.

**Wrong guesses.** The restart of a storage node gave no gap over 1.2 s. A probe saw no fsync on the VM's own disk take over 0.4 s.
Nodes did start slowly, since the checkout had no compiled bytecode and Python was told to write none.

**Left.** No change helps without processors. `everything`, with five coordinators on three cores that two benchmarks and the tests also used, took 12 s to elect a leader and had a gap of 19.8 s. It recovered by itself.
