# `collect` holds the successors, and its decision is final

## The problem

Release 0.5.0 looked for an output's successor before each try at removing it, and called the removal off if the successor had gone. Each order carried a time limit, so that an order which the leader had given up would remove nothing.
Model testers found three ways round that limit, one after each fix: [a hung request](bugs/late-removal-after-collect-has-spared.md), [a paused node](bugs/paused-node-removes-after-collect-has-spared.md), and [a wait for the log](bugs/removal-waits-in-leader-for-witnesses.md).
The limit also caused [a wrong count](bugs/collect-says-removed-outputs-stay.md) and [a `collect` that never ends](bugs/slow-removal-never-ends.md).

`tests/core/outputs/test_holds_model.py` tries every order of events for one output, with one loss at the destination and removals that land at any time:

| design | says "stays", then removes | removes the last version |
| --- | --- | --- |
| a look before each try | yes, in 5 events | yes, in 4 |
| a final decision alone | no | yes, in 4 |
| **a final decision, and a hold** | no | no |

So no further look can help: the loss can always come after the last look. The final decision alone cures the wrong count. Only the hold keeps a version.

## The design

A batch has a *hold*, which is in the catalog. It names the successors, and once the removal is decided, the paths that have yet to go.

- `DOOMED` still means only that the owner has asked. The decision is a new record. So an output that 0.5.0 had doomed gets its hold like any other, with no migration.
- A hold leaves `DROPPED` and `DELETED` as they are. It only makes `needs.kept` true, so repair, drains, the audit and the listings treat the copies like any others.
- One node reads a dropped successor back, and the ordinary repair makes the second copy. Both nodes then read their copies through.
- A node removes paths for about 3 s, and says how many. The next order begins at the next path, also under a new leader.

## Options

| option | why not |
| --- | --- |
| Take the drop back for the time of the hold | Steps, group limits and `status` would see the output come and go. `drop`, `intermediate` and a delete would each need a rule for holds |
| A flag for each task | All 16 bits are in use. A flag also does not say which removal the output waits for, and redos of one campaign collect side by side |
| Trust the catalog's holders, and read nothing without `drop` | A node that has lost its copies unnoticed would count. `test_a_copy_that_its_node_has_lost_unnoticed_does_not_count` shows the loss |
| Let both nodes read from the destination | Twice the reads, and at a tape site twice the pins |
| End the hold when the campaign moves | The removal that is on its way can still land. So the decision has its own paths and destination, and outlasts the move |
| Decide before the tombstone | A move away from a dead place would leave a removal that nobody can answer. Nothing is ordered before the tombstone, so nothing is gained |

## Wrong guesses

The trials' place now loses half of the successors at the moment that their predecessors' removal is ordered, and lets the removal land up to 300 s later. That found the first three.

- That an output which was never recorded as delivered needs no successor, as in 0.5.0. Its files can be at the place all the same, and be the only version there.
- That a successor which has been delivered again is still standing when its hold is next looked at. A redo came between, and the hold stayed.
- That a hold can pass only to an output that has a destination. The owner removed the destination, and the hold stayed.
- That a batch whose manifest fails may let go of its hold. A full place would then have had its successors read again every 10 s.
- That `--unreplaced` may end every hold. Given just after a plain `collect`, it would have dropped a successor that had yet to be seen. This was found by reading.

## Cost

`collect` and then `wait`, on three local nodes and a folder. Each figure is one run, on a machine of 32 cores at a load of about 50, so only their order of size counts.

| outputs | 0.5.0 | with the hold |
| --- | --- | --- |
| 2,000 of 1 kB, dropped | 18.4 s | 24.4 s |
| 40 of 25 MB, dropped | 2.5 s | 8.9 s |
| 40 of 25 MB, kept on the nodes | 2.5 s | 3.7 s |

The log gets about 100 bytes for each file that is removed. The source is about 600 lines longer: the design is safer, and not shorter.

## What a model tester found

A model that had not written the code tried it on real processes. Removals hung in a relay in front of MinIO, and all successors' files were deleted meanwhile.

**What held.** Each task kept a version across each of these, given in mid-removal: a new path, a new URL, no destination, a second redo, `outputs --delete`, a drain, a failover, and a restore from during the hold.
So it did in steps of one and of three inputs a task, and across an upgrade from 0.5.0 in mid-removal.
At a folder, MinIO and XRootD, 3 of 20 successors were deleted, flipped or cut. Just their 3 predecessors stayed, and the command said so.
A redo that moved alone never left two outputs standing. Five runs of the older random loads found nothing.

| find | cause | fix |
| --- | --- | --- |
| A restore from before the hold [lost a last version](bugs/restore-forgets-a-hold.md) | The held copies passed for garbage | The nodes save each hold, and give it back |
| A `collect` filled an empty output area for ever, and no campaign started a task. Of 120 successors 8 had 4.5 MB, on three nodes of 20 MB | The batch went by the mean size | The ledger gives the real sizes |
| The same, with two nodes at 89% and an empty third | The batch went by the emptiest node, though a hold needs two | It goes by the second failure domain. Holds side by side now share that room too |
| A last version that only a hold kept could not be fetched | The listing called it dropped | A held, superseded output is listed as on the nodes |
| After a move, `collect` exited with 0 while its removal hung, and no alarm rose | Only the clerk of the present place counted and reported | Both now come from the hold |
| `collect --unreplaced` was refused after `--no-destination`, so nothing could end such a removal | The check for a destination came first | It is accepted if it ends a hold |
| A group with `--outputs 1MB` had 2.4 MB held, shown as 0 | Dropped outputs never counted | Held copies count, and bound the batch |

The trials excuse a lost successor from being dropped while its task has nothing that stands. That is right, but nothing checked that such a copy stays.
"Removed a last version" is now also checked at a trial's end. That check has yet to catch anything. A hold was made to let every superseded successor go, and a dozen seeds that reached that code all passed. `test_a_held_successor_that_is_superseded_passes_its_hold_on` covers the rule.

## What is left

- The loss of both held copies and of the successor's files, while a removal is on its way, still loses the task's last version. No further removal is ordered once the leader knows.
- An output whose removal 0.5.0 or a restore has left unrecorded counts as staying, if its successor cannot be had. A look for its files would mend the count. But the command would then exit with 0, and say nothing of a task that has lost both versions.
- A single successor that fits on no two nodes makes its `collect` wait, with an alarm.
- After a dataset is renamed, the pass over the manifests has holds of its own. So those successors are read twice, and an output whose successor is lost between the two counts as staying.
- One node at a time reads a campaign's successors back, and batches do not overlap.
