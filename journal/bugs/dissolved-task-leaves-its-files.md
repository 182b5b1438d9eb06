# The files of a dissolved task with no successor stayed at the destination

**Found** by a model while it fixed [redo-more-files-never-read](redo-more-files-never-read.md). With
`replace_superseded`, the stale file stayed, and `wait` exited with 7 for good.

**Cause.** Old files left a destination only with a delivery.

**Fix.** A parcel can now only remove. It goes through the same ledger lookup and turns as a delivery, so a file that a
standing output shares is spared. It is sent once the output has been [replaced](redo-overwrites-last-sound-copy.md)
and its heirs, if any, are delivered. Until it is answered the step is `delivering`. What is due follows from the catalog, so any leader goes on.

**Tests.** `tests/cli/test_campaigns_step_books.py`, `a_superseded_file_with_no_successor_leaves_the_destination`, which fails
without the fix, and `tests/core/outputs/test_parcels.py`, on real processes with an outage and a restart.

**Cost.** One field in a message. Such a step ends about a second later.

**On the way.** Removing whenever no heir forms would let a command that writes other names erase a sound output whose inputs
were only being made again. So that one stays, and `wait` exits with 7 until a redo of the parent gives it a successor.
