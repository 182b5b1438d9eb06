# `collect` removed a task's last version, whose successor had gone to a dead folder

Found by a model tester, on real processes.

**How it showed.** The folder was replaced by an older copy, which had only the superseded files.

**Cause.** A successor that had been dropped still counted as delivered.

**Fix.** After a replacement, a successor counts only if the new folder's manifests list it (`succession.is_delivered`). A replaced route takes that listing from dropped outputs too.

**Test.** tests/core/outputs/test_lookout.py, `test_no_output_is_collected_whose_successor_went_only_to_the_dead_folder`.

**Cost, and what else was considered.** None.

**Since then** [one look for the files](../seen-before-removal.md) has taken the place of this fix.
