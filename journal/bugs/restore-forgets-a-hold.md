# A restore freed the copies that a `collect` was holding

Found by a model tester, on real processes, in 2 of 2 runs.

**How it showed.** A removal hung in front of MinIO, and the successors' files were lost. The operator restored a backup from before the `collect`.
The nodes deleted their held copies within 10 s. The removal then landed, and one of four tasks had no version left. `status` counted all four old outputs as staying.

**Cause.** The restored catalog called the successors dropped, and had no hold. So the first listing of each node took their copies for garbage.
The manifests did doom the old outputs again, but a new hold could only read from the destination.

## The first fix, and its holes

A copy of a dropped output from before a restore stayed while its family's manifests were unread, or while a superseded output of that family was doomed. So the restored leader *inferred* a hold from the tombstones.
Five tests in virtual time then lost every version of all four tasks:

- The backup lacked the destination, so nobody read those manifests.
- The backup's last `collect` had `--unreplaced`. The outputs that were doomed again took that option over, and got no hold. This needed no hung removal.

## The contract

**No removal is ordered until each holder of a successor has the hold on its disk. A node hands its holds to every leader in its hello.**
A restored leader records such a hold again, with its removal, and ends it as any other: the removal is answered, and then the successors are seen or delivered again.
The hello comes before any order to that node, so no copy can go first. Every node gets each hold, so a copy that a repair makes later is covered too.

A `collect` that the manifests start again never has `--unreplaced`.

| option | verdict |
| --- | --- |
| Infer holds from the manifests | The first fix. It knows only the backup's destinations |
| Keep every copy of a dropped output from before the restore until `node tidy` | It needs no memory. But it misses a successor that the backup has as kept, which the restored leader may drop. `tidy` is also routine after a restore, and would take a last version |
| The node marks its held copies, and refuses to remove them | Nothing tells when the forgotten removal has landed, so only a person could lift the mark. A repair or a salvage loses marks that are in a copy's row |
| **The node saves the whole hold, removal included** | Chosen. The restored leader orders the removal again, and so learns when it is over. No person is needed, and the inference went |

Only the first and last rows were built.

A successor whose commit the backup lacks gets no hold. It stays as a forgotten output until `node tidy`, and the node keeps the saved hold as long, since a later backup may need it.
A node that was away when a hold ended may give that hold back after a restore. Its removal then finds nothing, at the cost of one more read-back.

**Cost.** One round trip and one fsync for each batch, and a compressed list of the batch's paths to every node.

**Wrong guess.** The first fix did not ask nodes that were written off. Such a node can return with the only copy.

**Tests.** In `tests/core/outputs/test_holds.py`, `test_a_restore_that_forgets_a_hold_frees_no_held_copy`, and `test_no_backup_makes_the_nodes_forget_a_hold` with the four after it. The design of holds is in [its own entry](../collect-holds-successors.md).
