# An exit status of 0 is not a whole result

## The problem

Four commands had a wrong output committed, checksummed and called verified, on a running cluster:

| command | committed |
| --- | --- |
| `cp {input} copy`, which writes beside the output folder | no file |
| `bash -c 'cat IN > >(gzip > OUT)'` | a cut-off file, 8 times of 8: we killed `gzip` when `bash` ended |
| one that exits with 0 on `TERM`, 100 ms before the worker gets its own | half |
| `sh -c 'A \| B'`, with A killed | half |

The worker knew one number about a tree of processes, and the inputs are deleted on its word.

## Ways to learn the rest

| way | sees | why not |
| --- | --- | --- |
| wait for the worker's own `TERM` after each exit 0 | a gap up to the wait | every task pays the wait, and any longer gap is still wrong. Not built |
| `pipefail` in the examples | a failed stage | only for those who copy them, and Debian 12's `sh` refuses the option. Kept as advice |
| note the signals that the keeper gets | a signal to the whole job | not if the command has ended before the keeper's turn, nor one killed process. Built, and kept for untraced commands |
| the kernel's process events, BPF, a cgroup's `memory.events` | deaths | they need root or a cgroup of our own, and miss a signal that is handled. Not built |
| `ptrace` | each signal with its sender, and each death | chosen |

## What tracing costs

`python bench/alternatives/tracing.py`, medians of runs in turns, on a shared 32-core VM at a load of 5:

| | untraced, ms | traced, ms |
| --- | --- | --- |
| `true` | 9.2 | 10.2 |
| 400,000 system calls | 127 | 149 |
| 500 forks | 577 | 745 |
| 5,000 signals | 69 | 2,373 |
| the same, once a signal to itself no longer makes us read `/proc` (load 15) | 61 | 555 |

System calls do not stop, and pay only for a seccomp filter. A fork or a signal costs 0.1 to 0.5 ms.
A process has only one tracer, so a command that runs `strace` or PRoot cannot be traced: hence
`trace_processes`. There is a gain too: with `PTRACE_O_EXITKILL` a daemon dies with its keeper.

## Whose signal it was

Counting every death by signal would fail `yes | head`, `timeout`, and any Python program that leaves
a `multiprocessing.Pool`. So a signal from another process of the attempt is the command's business.
`KILL` is the one signal that stops nobody and names no sender, and it is both what the out-of-memory
killer sends and what `subprocess.run(timeout=...)` does. A filter of twelve instructions stops the
*sender* of a `KILL`, and the keeper notes the target. A single flag, "this command has sent a KILL",
would be shorter, but one dismissed helper would then excuse a lost stage hours later.

## Where `ptrace` is forbidden

Such a machine used to run commands untraced, and logged a warning: the first four faults were back, for whoever
did not read it. So were they under `--no-hide-secrets`.

| way | verdict |
| --- | --- |
| Refuse such workers | Safe, but a site that sets Yama to 2 could run nothing. Kept for machines that allow nothing else |
| Preload a library that wraps `wait` | Misses static programs, and breaks containers with another C library. Not built |
| Poll /proc, or keep a pidfd for each process | The parent reaps first, and before Linux 6.15 the status goes with it. Not built |
| Count forks against exits, with a seccomp listener | It sees that a process was killed but not by what, so `yes \| head` would fail. Kept as the net under the next |
| **Hold each `wait` with a seccomp listener until the zombie has been read** | Chosen |

A `wait` that only polls was let through to the kernel, which looked later than the keeper had, and could reap a child that had died in between. The attempt
still failed, but with no signal named: 2 of 250 tries of `stage & wait` on a loaded machine. The keeper now answers such a poll itself when nothing has ended: 0 of 1,000.

Two things went wrong on the way. The kernel reaps the oldest zombie, which can be a writer that died after the look: so a
running sibling gets a tick of the processor first. And a signal interrupts a call that waits for the listener. In `dash`,
`kill $a $b` then lost its second `kill` to the first one's `SIGCHLD`, and a test of 150 such pairs hung. Now the keeper
sends that signal itself, and answers once the child has died. That needs calls that are not interrupted once heard, and so Linux 5.19.

Medians with `sh`, on a 32-core VM at a load of 20 to 40:

| | unwatched | `ptrace` | listener |
| --- | --- | --- | --- |
| 500 forks, ms (one run) | 656 | 747 | 2,823 |
| 50 times `yes \| head`, ms | 179 | 228 | 473 |
| false alarms in 1,000 such pipelines, with `sh` and `bash` | | 0 | 0 |
| a crashed first stage seen, of 400 | 0 | 400 | 400 |

The listener cannot see a signal that a process handles. One sent to the whole job reaches the keeper too. One sent to a single
process, which then exits with 0, is still missed there.

Setuid programs gain nothing under either. They used to switch watching off for the whole worker, and so for other people's
campaigns. Now the campaign says so, since its owner bears the risk.

A `signalfd` takes a signal with no stop. A filter cannot know which descriptor it will be, so a process that opens one is stepped from call
to call. Those that take only `SIGCHLD` that way, as most launchers do, are left alone.

## Children that outlive the command

Killing them and failing is right, but fails `> >(gzip > OUT)` always, since `bash` never waits for it.
Waiting for ever hangs a slot on a daemon. They get 10 s. One that ends with an error in that time
fails the attempt, since nobody else is left to see its status.

## Empty outputs

The rule counts bytes and not files, since `">", "log"` makes a file whatever the command does. It is
recorded when a campaign is accepted, so one that was accepted before the rule existed goes on as it began.
