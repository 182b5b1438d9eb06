# Submitting pilots

## The problem

The shipped pilots leave after ten idle minutes or a day, and nothing replaced them. A model that tried the product as a production manager
had to write a polling loop around `sbatch`, and found no sound signal for it: a pool with no worker has `starved: 0`, and a campaign that waits for tape has `ready: 0`.

## The signal

| option | |
| --- | --- |
| Ready tasks | Comes a recall too late, and is zero for ever for a campaign that is not read until it has a worker |
| All open tasks | Millions, for a production that the drives limit: every pilot up to the maximum would idle |
| Rate from tape times run time | Needs a run time before any task has run, and says nothing of a backlog |
| **Running, ready and on order, and at least one if the campaign has no worker** | Chosen. The scheduler reads further ahead as slots come, so the count grows with the pool until the drives are the limit |

These were reasoned about, and only the last was built. Two corrections came from thinking through everyday cases. A thousand tasks of a second would
have asked for 125 pilots, so a campaign wants no more than it can keep busy for a minute. And the free slots of a drained host would have passed for supply.

The count is one pass over the running campaigns and one over the workers. It reuses the buffer's count by campaign, and stands for a second for each 2,000 campaigns.

## The factory

**The batch system's queue is the only state.** A file of job ids would disagree with the queue after a crash between `sbatch` and the write, or after an `sbatch` that
timed out and was accepted anyway. A job name needs no such care. A restart forgets only the pause, and so costs at most one more round of 100 pilots.

**A pilot's size is read from the queue**, after a first single submission. An option `--cores` would have competed with the script's own `#SBATCH` lines and the words after `--`.

**Backing off.** A pause alone still sends a full round at each try: 1,000 pilots every half hour. One probe at a time, until one lives, fails the other way: a broken node
is always free, and so takes every probe. So the number of unproven pilots is a window, halved by each young death and doubled by each proof, and sound nodes outvote a broken one.
In `tests/pilots/test_factory.py`, a day of pilots that all fail costs 120 to 160 jobs where 1,000 are wanted, and the pool is full within two hours of the cure.

Age alone is no proof. A pilot behind a firewall lives for its whole idle timeout, which is longer than the five minutes. So the pool must also have run a task.
Knowing which pilot is which worker would be exact, but would put batch ids into the protocol and the status. The present rule is fooled only where other workers keep the pool busy.

## The real systems

conda-forge's Slurm 22.05.9 has no MUNGE plugin, and its `select/cons_tres` does not load. The tests use Debian's. conda-forge's HTCondor (23.0 and 25.7) has no daemons,
and Debian 12 has none, so HTCondor is not in the tests. It was tried once, from Debian 13 in a chroot.
Four pilots were submitted and two ran. The factory was killed, and its successor added none and withdrew the two that were queued. Jobs that were held for a wrong
path were logged with HTCondor's reason, and removed.

## What a model found in testing it

- The script asked for `USR1` an hour before the limit, so in a queue of 30 minutes every pilot drained at once and died young. It now gives the worker a deadline on any Slurm, and asks for no signal.
- `sbatch` refuses `--mem-per-cpu` beside the script's `--mem`. With any such option, a copy without that line is submitted.
- The submit host's `CUDA_VISIBLE_DEVICES` reached pilots that had asked for no GPU, and two ran tasks on device 0. It is no longer passed on.
- `wanted_slots` passed over the running campaigns, which lack the requests that only wait for tape. So a small campaign wanted 0 for its whole mount of 90 s.
  Requests now count if they have files on order or no worker. With 1,000 of them and no worker, the pass takes 12 ms.
- That cure alone made matters worse. With an idle timeout of 8 s, pilots came early, left during the mount and "died young", and a task that had taken 94 s was not done after 210 s.
  Any campaign whose files take longer than the idle timeout could meet this. A pilot is now excused if it has lived for half that timeout, and the pool has had wanted slots idle meanwhile.
  No pilot is excused while a host is drained or quarantined, since that host's slots look the same. The price is that pilots idle for as long as files stay on order.
