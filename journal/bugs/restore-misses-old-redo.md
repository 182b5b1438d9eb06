# A restore holds nothing for a redo that was given before the upgrade

Found by a model tester, on real processes, with one coordinator and with three.

**How it showed.** A backup and a redo under 0.2.0, an upgrade, and a restore of that backup. Nothing was held, and `--fetch` gave the superseded bytes.

**Cause.** [The hold](r10-restore-forgets-redo.md) goes by what the log's head says of redos, and 0.2.0 wrote none of that.

**Fix.** As a coordinator reads the log, it notes the last entry that superseded or withdrew outputs of each campaign. For what a checkpoint has, that is the checkpoint's own entry. A leader's first entry carries these,
and the head takes in those that it has not told of. They get the origin 0, as the backups of 0.2.0 have, so that `restore` compares them as it does any other.

**Open** for a restore before any leader of this release has begun. The marks then say nothing, and the disks may be gone, or trimmed. To hold every campaign whenever an old backup is restored was rejected.
A restore under 0.2.0 between the backup and the redo can hide it too, since that numbered entries anew and left no origin.

**Tests.** In `tests/coordinator/test_superseding_restored.py`: `so_it_does_if_the_redo_was_given_before_the_upgrade`, and `so_it_does_if_no_leader_has_begun_since_the_upgrade` and `so_it_does_if_the_old_release_had_restored_a_backup`, which are expected to fail.
The tester's script holds on e457525's data, with one coordinator and with three, and so does its control.

**Cost.** It had campaigns [held for redos that the backup has](held-for-a-saved-redo.md). `restore` cannot name such redos. A leader's first entry has some 10 bytes for each redone campaign.

**Cured** since. A head that 0.2.0 wrote lacks the field altogether, which tells it from one that knows of no redo. If it is past the backup, every campaign is held.
Redos that were taken in from 0.2.0 are judged by their totals alone, since their sequence numbers mean nothing after its restores. Both tests now pass: the first
writes the head as 0.2.0 did, and the second gives the totals that a real leader gives.
