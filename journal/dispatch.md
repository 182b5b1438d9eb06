# Dispatch: stragglers, and whose fault a failure is

## Stragglers

One attempt in a thousand runs 30 times too long. That is 3% of all slot time, and a day at the end.

| Seed 1 | `helix`, days | `busy`, efficiency |
| --- | --- | --- |
| no duplicates (`no_duplicates` in `bench/alternatives/scheduling.py`) | 68.21 | 0.932 |
| duplicates: chosen | 67.21 | 0.975 |

`busy` never has a free slot, so a duplicate must go ahead of fresh tasks. A cap of 2% of the running
tasks bounds the waste when a whole pool slows down. Run time is fitted against input bytes, since
sizes vary more than the noise does.

A rehearsal with 20,000 slots ended with one straggler that ran for 42,000 s with no duplicate. The
fit used the last 256 results, and as a campaign winds down those are its slowest tasks. The first
cure froze the fit once every task had started. That was too late: in the simulator the typical task
was by then put at 8,606 s, where the true mean is 3,700. The fit now rests whenever the number of
running tasks is falling, and gives 3,256 s. The simulator never lost the duplicate altogether, so this
cause of the rehearsal's tail is inferred.

## Blame

A retry should be used only when the task is at fault, and at the moment of a failure that is unknown.

**Count at once, and trip a breaker after a run of failures.** The run itself uses retries, and with
`retries = 0` it holds tasks. Rejected unbuilt.

**Count when anything of the campaign next succeeds.** For an hour after a release goes bad, older good
attempts are still finishing, and a short task can fail four times among them. Rejected unbuilt.

**Count when an attempt that was assigned later succeeds, and the host is known to work.** Chosen.
Attempt ids rise, so this needs one number for a campaign and one for a host. The failure is recorded
at once for its log tail, and charged by a second record. A failover forgets uncharged failures, which
can only give a task more retries.

Two rules keep the breaker from tripping on a healthy campaign. Failures are often quick and successes
slow, so two thirds of the attempts handed out since the streak began must have failed. And a task
counts only the first time: otherwise retrying twenty bad tasks together looks like a bad release, and
they are probed for ever.

A run of bad inputs still trips it. A test with a bad file at the head of each of 15 cartridges did,
and the campaign then ran only probes until one succeeded.

## Order of tasks

Slots go to the task that has been ready longest, within a priority. A file's readers become ready
together, so they run together and the file leaves soon. Nothing cleverer was tried: on `tight` the
buffer peaks at 73% and the drives never wait.
