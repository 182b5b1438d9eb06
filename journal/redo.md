# A redo that holds, and one account of it

## The problem

The manual's recipe for a bad release was `amend`, `retry`, `redo --revision 1`. On a live cluster with
three of nine attempts still running, those three committed afterwards: the fetch gave three bad
outputs and `wait` exited with 0. Repeating the `redo` said "already". `redo` was a query on the
ledger, and nothing closed the set that it queried.

The books were wrong in the other direction. A redo was a stranger to its parent, so the parent said
`done` with 0 of 9 committed while the redo ran, and `complete` after the redo had been cancelled. The
redo's good command was "revision 1", like the parent's bad one.

## Closing a revision

| option | verdict |
| --- | --- |
| Add late commits to the redo as they come | The redo's task list is an immutable blob, and its plan is certified for that list. Each late output would also cost a second recall, where the running task still has its inputs staged. |
| Select, and try again if more has committed by the time of the record | Never ends while the bad revision is the one that runs. |
| A set of banned revisions, checked in `can_win` | Exact, but a test on the commit path and in the vectorised twin that collects outputs. |
| **Raise the campaign's floor to the next revision's first attempt** | Chosen. No new test anywhere: cancelling, refusing and collecting all follow the floor already. It also restarts running attempts of earlier revisions, which costs only time. |

Attempts are numbered upwards and each revision records its first, so the outputs of a revision are a
range of the `attempt` column. The ledger is no longer needed to find them.

Two things broke when the floor began to move while a campaign was active. `Settled` was only recorded
if the floor was unchanged since the barrier, so a withdrawal in that window would have left the campaign
waiting for ever. And a voided attempt had never before had to put its task back in the queue.

The price is two steps: withdraw, then list and supersede. If the leader and the caller are both lost
between them, bad outputs stand under a withdrawn revision. After two minutes the campaign is `held`, with
an alarm that names the `redo` to repeat. We first meant to show that at once, but then a `wait` in another
terminal would end in the middle of every healthy redo.

## One account

Reopening the tasks in place would give one account for free. We kept linked campaigns: a task's row has
room for one winner, so the superseded output would lose its holders, and users' scripts name the redo.

Instead a campaign and its redos are a family, with one rule: at most one member stands for a task. Sums
over members are then the account, and the core needs no map between their rows. The one awkward case is a
cancelled redo, whose unfinished tasks nobody stands for. A later redo takes them up, and sets a flag on
them so that a third cannot. The trials catch its absence.

Only the root has the folded figures. A redo may take tasks from several members, so the family is not a
tree, and a fold for a middle member would need that map.

Revisions are numbered across the family, on the wire too. Mapping local numbers at each display was
the first plan, and would have had to reach `CAROUSEL_REVISION`, `{revision}`, the ledger and stories.
A redo that was stored earlier keeps its own numbering, and `--revision` on its root leaves it out.

## Deleting outputs

"Delete the outputs of NAME" is not safe to repeat on a running campaign, and fetch-then-delete would lose
what commits in between. So a delete names a log entry, which its dry run supplies, and takes only what had
committed by then. Lost outputs are left out, since deleting them would free nothing and end the alarm.

## Time on the leader's loop

`python -m bench.redo --tasks 20000000`, on a shared 32-core VM at a load of about 20. The lease is 2.6 s.

| step | first, under the profiler | now | what changed |
| --- | --- | --- | --- |
| withdraw | 0.04 s | 0.05 s | |
| select | 0.65 s | on a thread | its result is checked again in the core |
| supersede and declare | 2.6 s | 1.0 s | needs are worked out again only for outputs that had one (about 1.5 s, by the profile) |
| delete | 3.5 s | 0.03 s a part | half a million outputs a record |

## What the tests found

- A lost output kept its alarm after it had been redone, though the alarm advised `redo`.
- Our first cure gave superseded outputs with no copy no need at all. Then a spare copy was never adopted:
  3 of 1,200 seeds ended with one copy. They now have a need of their own, which raises no alarm.
- `redo --revision 2` under a name already used for revision 1 said "already", and did nothing.
- Every command in each of 24 states, each followed by 12 more at random: 5,568 runs, and no exception.
