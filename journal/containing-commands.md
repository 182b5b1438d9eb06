# Leaving no process behind

## The problem

No child may outlive its attempt or its worker. That has to hold when the worker gets `kill -9`,
which is how a preempted pilot ordinarily ends, and when a command starts a daemon. The worker has
no root, so it cannot count on making cgroups. All this must fit in 20 ms a task, with the fetch
and two fsynced copies.

## What was tried

`python bench/alternatives/containment.py` runs `true` 300 times in each way, then starts a daemon
with `setsid` and sees whether it survives. On a 32-core VM with a load of about 5:

| way | median a run | a daemon outlives its attempt | and `kill -9` of the worker |
| --- | --- | --- | --- |
| a process group, killed at the end | 0.8 ms | yes | yes |
| a user and PID namespace (`unshare --kill-child`) | 3.3 ms | no | no |
| a subreaper, started as a new interpreter for each attempt | 39.3 ms | no | no |
| a subreaper, forked from a small resident process | 3.9 ms | no | no |

The process group fails both ways. Making the worker itself a
subreaper was not built: it cannot tell whose orphan it has been handed, so it could not clean up
after one attempt while others run, and it does nothing once the worker is dead.

## The choice

The forked subreaper (`worker/warden.py`). The worker starts one warden, which imports only the
standard library and forks a keeper for each attempt. A keeper holds a socket to the worker, and the
kernel closes that however the worker dies. The warden is a subreaper too, for a keeper that is
killed.

The namespace is as fast and, unlike ours, also survives all our processes being killed at once. It
lost because it changes what the command sees: it needs unprivileged user namespaces, which a site
may turn off; the command becomes process 1; and setuid programs stop working inside it. A command
that behaves differently under the worker than in a terminal seemed the worse risk.

## When all of ours are killed at once

That left one hole: the worker, the warden and the keepers killed together, as by a
`pkill -9 python`. Once commands ran in a namespace to
[hide the secrets](hiding-secrets.md), a PID namespace with the warden as process 1 looked free. It is
exact, and the command is no longer process 1. But two workers on one machine then hand out the same
process ids, as `bench/alternatives/hiding.py` shows. Two scripts that write `/tmp/x.$$` would share
a file, and could commit each other's bytes. A stray process is the smaller harm.

So there are two smaller means. The command inherits one end of a pipe, set with `F_SETOWN` and
`F_SETSIG` to send `SIGKILL` to its process group when the keeper's end closes. The kernel does that
with none of our processes alive, and it holds the group itself, not a number that could be reused.

A daemon that left the group waits for the next worker's start. A list of process ids would not be
safe to kill from, and an environment variable can be dropped by a daemon or copied by a stranger.
The mount that hides the secrets can be neither: it is named after the cluster and the keeper, and
`/proc/PID/mountinfo` shows it for that keeper's descendants alone.

## A case that the design missed

The first version counted any death by signal as the task's failure. A batch system signals every
process of a job, so on preemption a command can die of `TERM` just before its worker hears of it,
and that would use a retry. A death by `TERM` now waits 2 s for the worker's own signal before it
counts. `tests/worker/test_pilot.py` sends the two in that order. That wait missed a command that exits
with 0 on `TERM`: see [whole results](whole-results.md).

A cached shared input is copied into each attempt's folder rather than linked. A link is free, but a
command that wrote to its input would then change it for every other task, silently.
