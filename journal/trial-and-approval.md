# A trial, and approval

## The problem

A model that played a production manager ran a release that lost 2,400 events. The campaign ended `done`, and was delivered.
`--sample` took one campaign, so a chain of steps could not be tried, and a sample's tasks ran again later. A campaign of ten weeks has no time for a second pass.

## Where the other tasks wait

| Option | Why not |
| --- | --- |
| A sample of each campaign, under other names | Its outputs could not count, unless every ledger, path and manifest learned of a second name |
| The list of waiting tasks that open campaigns have | The trial would have to be a prefix of the list. A step with `with_raw` needs all its parent's tasks, and a parent that grows completes no group |
| The other tasks are `ABANDONED`, and approval retries them | Steps would end with partial groups, whose results would be delivered between the approval and their dissolution |
| **The other tasks are `DEFERRED`, with no later sweep, and the head does not end** | Chosen. Steps already wait rightly behind a parent with deferred tasks, and those with `with_raw` follow it |

Only the last was built. It needs no limit in `tasks/gate.py`, since no task is open that may not start. Only the head has a new block, and its steps reach that through the graph of waits.
The first idea was a block that waits until the whole production is at rest. That needed its own idea of a busy step, and gave circles of waits.

## Which tasks

Cartridges are chosen at even distances over the campaign's tasks, and tasks at even distances on those. `--sample` takes the fullest cartridges, which would bias an estimate towards small files.

| 1% of 20 million tasks on 6,000 uneven cartridges | Cartridges | Time to choose |
| --- | --- | --- |
| at random | 6,000 | |
| single tasks | 45 | 0.6 s |
| whole datasets of 700 tasks | 85 | 0.9 s |

A step's groups are taken whole. A provisional task on part of a group would report a false run time and memory, and would have to be withdrawn at approval.
The price is that a step with `group_by = "all"` and no limit is not tried. On examples/root, a trial of one run in three estimated 234,001 events, and there were 234,117.

## A new trial after `amend`

The amendment withdraws the earlier revisions in its own batch of records. The loop that finishes interrupted redos does the rest, on whichever leader is there, up to 2 s later.
So there is no new protocol to survive a failover. Approval is refused in between.

**The first run on a live cluster put every merged file under `redone/`.** The second trial was a redo, and a step sends all later outputs aside once it has had one.
Neither the seeded trials nor the tests in virtual time looked at paths. `Facts.replacing_from` now marks the rows that were added before approval, which can replace no delivered file.

## The cost of approval

The first version retried the deferred tasks, with one record that lists them. Now a head with no claims is queued and let in again like a new campaign, and the record lists nothing.
With three coordinators and 20 million tasks, on a machine with a load of 50 to 100 on 32 cores, one run each:

| | The command | The leader's longest pause |
| --- | --- | --- |
| `submit --first 1%` | 6.1 s | 0.3 s |
| the report | 2.8 s | 0.7 s |
| `approve`, by a list of tasks | 9.0 s | 8.9 s |
| `approve`, by queueing | 0.2 s | 0.2 s |

A head that still has claims, as with `--anyway` over held tasks, must keep them, and so still takes the list. A step with `with_raw` and several files a task gets its claims back by one list too, as after `resume`.

## `require`

The worker checks the rules before it stores the output, so a bad output takes no room. The grammar is sums of products, compared as fractions.
Python's `ast` was not used: a counter's name may contain `.`, `/`, `+` and `-`, and floats would make `0.1 + 0.2 == 0.3` false.
The rules are part of a revision, so that a stricter rule runs the trial again.

## Trials under faults

`bench/trials.py N --approvals` amends and approves productions under all the usual faults, and catches three planted bugs. About 400 seeds were run, on three versions of the code.
One failed, seed 40. A step's outputs were to be dropped on delivery, and filled their part of a tiny output area before the trial had ended. That stopped the parent's reads.
The step was `held`, and there was an alarm. But the head could in principle creep on, so `wait` never ended, and nothing named approval as the cure.
Now `why` names it, and `carousel trial` reports once one campaign is held for more than approval and the others have stalled. Plain `wait` still waits there.
The seeds' rule first demanded an ending of every campaign. It now asks just what `carousel trial` does.
