# A backup of 0.2.0 had a sound campaign held, and then called lost

Found by a model tester, on real processes.

**How it showed.** Under 0.2.0: a `drop` campaign, a redo, a backup, and a checkpoint. The owner moved the files on. After the upgrade, a restore of that backup held the campaign, though it forgot no redo, and `resume` called every output lost.

**Cause.** [Such a redo is dated](restore-misses-old-redo.md) at the checkpoint, which was later than the backup.

**Fix.** The date now comes with the campaign's count of superseded outputs and withdrawn revisions, which never falls. A backup that has the same count is not held.

**Tests.** In `tests/coordinator/test_superseding_restored.py`: `a_checkpoint_from_before_the_upgrade_holds_none_for_redos_that_the_backup_has`, and `a_withdrawal_counts_as_a_redo_before_any_output_is_superseded`.

**Cost.** A few bytes for each such campaign, in a leader's first entry and in the head. `restore` does not read the catalog, so it can still announce holds when `status` then shows none.
If 0.2.0 restored an earlier backup in between, another redo of as many outputs passes for the saved one. If over 64 campaigns were redone before that checkpoint, all are still held.
