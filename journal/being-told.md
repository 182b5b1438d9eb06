# Hooks and logs

## Once, in spite of a failover

Alarms are soft state: a new leader finds them again, some only after timers of up to two minutes.
Calling a hook at each edge of the status would therefore turn every failover into "all clear"
followed by every alarm anew, and a campaign that ended between two leaders would be told to nobody.

So nothing is triggered by an edge. Each hook's durable state is what it *has been told*. Every
second the leader compares the status with that, and records the difference as notices, which stay
queued until the hook takes them. Three things follow with no further code: a new hook hears of the
alarms that stand, a campaign that is reopened is told of again, and a full queue loses no ending,
since the difference is still there when there is room.

Exactly once is impossible between a hook's taking a notice and the record of that. The choice was
between recording first, which can lose the one notice that a disk is full, and sending first, which
can repeat it. It sends first, and a repeat has the same id and says that it may be one. A test holds
a webhook's answer back while the leader is killed, and gets just that pair. A hook's command dies
with its coordinator, so that it does not finish beside its own repeat.

An inherited alarm that the new leader has never seen is not called cleared for 180 s. The cost is a
late "cleared" for trouble that ended during the failover itself. The waits of 5 s to rise and 10 s
to clear were chosen by judgement, to pass over the alarms of a healthy failover, and were not tuned.

Hooks could have been a table in `cluster.toml`. But owners cannot edit that, each coordinator has its
own copy, and what a hook has been told has to be in the catalog anyway.

## Where kept logs go

| option | at 20 million tasks |
| --- | --- |
| A 4 KiB tail in each commit | up to 80 GB through etcd and into every coordinator's ledger, and still only tails |
| A store of logs of its own | a second copy of repair, draining, delivery and deletion |
| A file of the task's output | chosen: all of those exist |

The name has the attempt in it, so that two tasks never clash at a destination whose path is just
`{file}`. It comes first in the output, so that `logs` reads a few kilobytes of a 2 GB output. The
cost is that everything which reads an output must know that a log is no result: the check for an
empty output did from the start, but second steps at first would have merged the logs into their
results. They now pass over it.

## The log of a running task

The keeper could have written the log to a file for the worker to read. But the command can write to
that folder, and could put a link to the worker's token in the file's place, which `logs` would then
show to any viewer. So the log stays in the keeper's memory, and the worker asks over the socket that
it has already. A task that nobody asks about costs nothing more than before.
