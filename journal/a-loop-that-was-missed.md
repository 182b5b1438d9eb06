# A loop that was missed

## The problem

Some twenty entries in [bugs/](bugs/README.md) say "each leader in turn". Every leader takes up the same log, so one endless loop or one error stopped the whole site, also after a restart.
[Bounded turns](bounded-turns.md) mend the loops that are known. This design assumes that one more exists.

## The design

- **A watchdog thread reads the loop thread's CPU clock** ten times a second. Past `LONGEST_TURN_S` it sends a signal, whose handler raises `LongTurn`. That turn would have lost the lease anyway. A pause, a starved machine or a busy planning thread does not move that clock.
- **The subject is read from the stack:** the innermost call that was given a campaign, a queue, a record or the like. Sound work notes nothing.
- **A reading fails alone.** A row of `status` gets a stand-in with stored counts. It never says that the campaign has ended, so `wait` waits.
- **A change ends the term.** The handler ends it before it raises, so no `except` can let half a change reach the log. The coordinator reads its log again, as when it is deposed.
- **A person's request that ended a term gets a final error.** Clients repeat a call whose leader has gone, which would end each next term.
- **Two failed terms set a campaign aside,** with all that reads its outputs. If terms still fail over it, its parent is next.

Setting aside reuses the hold of a restore, `Campaign.held_by`, which already stops attempts, reads, deliveries and removals, and keeps claims.
It also stops the forming of steps' tasks, reviews, unfinished redos and the search for new files. It voids running attempts, since a result may be the cause.

## Options

| option | outcome |
| --- | --- |
| Interrupt after 2 s, as the prototype did | Refused: honest turns take up to 10 s at 20 million tasks. |
| Signal from the lease's thread, as the prototype did | A lone coordinator has no lease, and would stay frozen. It now gets 30 s, since a long turn costs it no term. |
| End the process, and store the subject in a file | `carousel up` restarts nothing, so two deaths would cost the majority. A new term discards as much as a new process does, and needs no file. |
| Let the failing leader append the subject | It must still hold the lease, which on a busy machine it does not. |
| Count only a coordinator's own failures | Three coordinators could lose six terms. With `failed_terms` in the poll of `/v1/member` they lost three. The second failure is not yet polled when the third term begins. |
| Set aside after one failure | A new term cures any fault of soft state, so that would hold sound campaigns. |
| Hide the campaign from the core altogether | Not tried: the audit of the nodes' outputs and the plans would have to know of it, and a mistake there deletes data. |
| Set aside the whole production | One person's step would hold another's campaign. |

## What went wrong on the way

- **A reading that fails alone is asked for again.** Chores and `wait` ask each second, so the leader would be frozen for 10 s of every 11. The same reading now gets 0.25 s for an hour, and a failed row rests for a minute.
- **The first interrupted changes had no subject.** A future keeps the traceback that its error had when it was set, and the handler set one that had yet to be raised. Terms then failed for ever. The handler now builds the traceback.
- **A dry run goes on within the core's steps.** A fault there would have ended two terms, and set a sound campaign aside. It now answers with the error.
- **Some questions change soft state** that repairs depend on, such as `ReplicaManager.scan`. An interruption there counts as one of a change.

## Measured

Three coordinators as processes, on a busy machine. Each fault was planted in a copy of the source, and was removed before `resume`. Another campaign over the same files finished meanwhile. Afterwards each output was right, and `audit` agreed.

| planted | until the alarm | terms lost |
| --- | --- | --- |
| an error as a task is assigned, as one commits, or as a step forms tasks | 1 to 2 s | 3 |
| a loop as a task commits, or as a step forms tasks | 31 s | 3 |
| a loop in a row of `status` | 11 s | 0 |

A cluster of 81d249f5 was frozen by the `amend` in a trial of a pairwise reduction over two million tasks, and was then upgraded. It answered after 5 s, finished a new campaign after 7 s, and ran the trial again.
With the search's loop put back, it did the first two as quickly, and then raised `leader_work_failing` for the redo. It lost no further term.

## Costs, and what is open

It costs a thread and a timer that wake ten times a second, and nothing for each commit. A campaign that is set aside loses its running attempts, and keeps its room.
A bug in the core no longer always shows as a dead process. It is logged as before, and fails any test in whose process it occurs.

These can still stop each leader in turn:

- A fault with no campaign on its stack, such as in a storage node's hello or in a plan. `test_failed_terms.py` has it as an expected failure.
- A fault in what a leader does even for a held campaign: making its queue, indexing its inputs, or counting its outputs' copies.
- A fault in replaying the log.
- One call of NumPy, or a thread, that never ends. Neither can be interrupted.
