# Claims, and the numbers that void old work

## The problem

A file may go when nobody claims it. Most of the faults that have hit real systems here are counting
faults: a claim that outlives a cancelled campaign, one that lapses between retries, one released
twice after a failover. And there are 20 million files and up to 60 million tasks, so whatever holds
the claims must cost a few bytes for each.

## Options

**A counter moved by messages** (pin on dispatch, unpin on completion). This is the design of EOS's
per-file counter, where a repeated release takes away another user's hold. Rejected unbuilt: every
retry, duplicate and failover would need its own proof.

**A set of readers for each file.** Idempotent, but an empty Python set is 216 bytes: 4.3 GB for the
files alone, before any reader is in one.

**No stored claim at all**: on each commit, look up the other readers of each input. That needs a
reverse index for each campaign and up to 100 searches for each input, and a hot calibration file has
millions of readers.

**A count that is a pure function of task states.** Chosen. `claims[file]` is the number of tasks, in
an active campaign, whose state is open, held or unreadable. It is never logged, sent or
checkpointed. The catalog keeps it up to date inside the one function that changes a task's state,
and a restart derives it again from the states. Attempts do not appear in it, so a retry or a
duplicate has nothing to take or give back. It costs 4 bytes a file. A seeded test compares it with a
count from first principles after every random record.

## Generations became floors

The starting design gives each task a generation, raised when its claims are withdrawn, so that an
attempt from before cannot win after its output was collected. That is another column, and suspending
a campaign would write 20 million of them.

Attempt ids already rise, across leaders too, since the epoch is in their high bits. So "raise the
generation" is "remember the next id": one number for a campaign, and for a single task the column
that will later hold its winner. The same trick writes off a node's copies, and fences everything
from before a restore.

## What we got wrong at first

We raised a floor only when claims were *withdrawn*. But assignments go out before their records are
durable. A leader could reopen a deferred task, assign it, and be deposed with the record unwritten.
Its successor would refuse the result and collect the output, and would later reopen the task, at
which point the same attempt was valid again. So a floor is raised when claims are *taken up* as well.
The same reasoning gave each revision of a command a floor: otherwise an attempt of a revision 2 that
never became durable could be recorded under a different, later revision 2. Both were found by
reasoning about the early sends, not by a failing run. tests/core/tasks/test_commits.py holds the second.
