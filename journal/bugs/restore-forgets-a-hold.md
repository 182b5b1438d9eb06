# A restore freed the copies that a `collect` was holding

Found by a model tester, on real processes, in 2 of 2 runs.

**How it showed.** A removal hung in front of MinIO, and the successors' files were lost. The operator restored a backup from before the `collect`.
The nodes deleted their held copies within 10 s. The removal then landed, and one of four tasks had no version left. `status` counted all four old outputs as staying.

**Cause.** The restored catalog called the successors dropped, and had no hold. So the first listing of each node took their copies for garbage.
The manifests did doom the old outputs again, but a new hold could only read from the destination.

**Fix.** A copy of a dropped output from before a restore stays while its family's manifests are unread, or while a superseded output of that family is doomed.
A hold that cannot read such a successor back asks every node for it. It waits for a node that is away, with an alarm, until that node returns or is declared destroyed.

**Wrong guess.** The first fix did not ask nodes that were written off. Such a node can return with the only copy.

**Test.** `tests/core/outputs/test_holds.py`, `test_a_restore_that_forgets_a_hold_frees_no_held_copy`. The design is in [its own entry](../collect-holds-successors.md).
