# A step that 0.4.0 had accepted failed on its parent's empty folder

Found by a model tester, on real processes.

**How it showed.** It ran `cat *` beside its inputs, where a `logs/` came to be after the upgrade.

**Cause.** Outputs' trees were given to running steps too.

**Fix.** A step of an earlier release gets only files, as before. Likewise no empty folder holds up a delivery: one whose path is taken or unfit is only in the manifests.

**Test.** `tests/core/steps/test_feeder_trees.py`.

**Cost, and what else was considered.** Such a script must name `{inputs}` when it is submitted anew.
