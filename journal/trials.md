# Seeded trials of the core

## The problem

The promises must hold under lost, late and repeated messages and crashes, and no campaign may
gridlock. Real processes under faults run a few seeds a minute, and a failure seldom repeats. The
core is pure, so it can be run in virtual time, where a seed repeats exactly.

## Choices

**Lose connections, not messages.** Nodes speak over TCP, and the protocol leans on that: a delete is
valid only on the connection that carried it. Dropping single messages would have reported failures
that cannot happen. A connection keeps its order; it stalls, repeats, or breaks with whatever was on
its way, and each end notices in its own time.

**A few kinds of fault for each seed** (1, 2, 4, 8 or 16 of 25). One gridlock needed only killed
workers and another only a rolled-back disk, which made both quick to explain.

**Tiny sites with tight caps.** 12 to 90 files, and caps from 0.9 of one task's inputs. Nearly every
gridlock came from the tight caps, which none of the twelve reference workloads has.

**Everything through bytes.** Messages and records are encoded and decoded, and a new leader gets
only the log. The first find, within a second of the first run, was a NumPy number in `status` that
JSON could not encode.

**Checkers with their own books**, in plain sets, and a planted bug for each rule. Two planted bugs
were first caught by another rule than the one meant, which proves nothing about the one meant. So
the test looks for a seed that breaks that very rule, and requires it to pass without the bug.

## What they found

| Round | Failed | Causes, but for the trials' own mistakes |
| --- | --- | --- |
| 2,000 seeds | 24 | A stale flag said "no room" for ever. A certificate could not be found again once a campaign had finished or a disk was lost. A campaign accepted during a drain fitted no node afterwards. An output found corrupt just before its commit was never repaired. |
| 5,000 | 13 | Open tasks waited for a cartridge that had been given up, and stopped all else. Retrying held tasks left no certificate. A returning node split the cap into shares with more gaps. |
| 10,000 | 8 | A count of missing inputs went stale, so that a task with all its inputs never ran. Lost files were read again out of order. A draining node's copy was collected while it was the last. |
| 10,000 | 5 | **Promise 1:** a new leader deleted a staged copy as a spare, in favour of a read that had only been ordered. |

The only breach of promise 1 came last, once in 10,000 seeds, on a seed that had passed the round
before: any change to the core deals each seed a new hand. A few hundred seeds in CI guard against
gross mistakes, and are no proof.

## Where the trials were wrong

Four kinds of failure were the trials' own. Three narrowed a rule by one case each, and the last
mended a model:

- A partial copy on a dead node counted as usable, so reading the file again looked like a repeat.
- So did a copy that had been released while its node was away, since no delete could be sent.
- A rolled-back disk brought back a copy that the leader had already replaced, and deleting it looked
  early.
- The model of a storage node did not repeat its lost outputs to a new leader, as the real one does.

A second reader found all four justified, but two excuses too wide, since they lasted for the copy's
whole life. After a rollback the leader could delete a claimed file's only copy unnoticed: with that
bug planted, none of 150 seeds reported an early delete. Such a copy now counts as a spare only if
the file has another or a later copy. The excuse for a second read, there and for a copy released on
an absent node, ends once the node has listed the copy to the leader.

## What was left

With that fixed, 10,000 seeds broke no promise and three still gridlocked (997, 2266, 3799). They
needed another design, not another patch: see [gridlock.md](gridlock.md).
