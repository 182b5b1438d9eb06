# A `collect` that was the first to meet a dead folder removed last versions

Found by a model tester, on real processes. It came with the fix of [collect-ends-at-copied-folder](collect-ends-at-copied-folder.md).

**How it showed.** With `drop`, a redo's folder was replaced by an older copy. `collect` met the alarm, the operator ran its `mkdir`, and the old files went, though their successors were nowhere.
If the successors had gone to a dead route, `collect` met no alarm at all (`collect-ignores-successors-dead-route`).

**Cause.** Successors were judged only when the command was given, and nothing looked at a folder from which no file was to go.

**Fix.** Before each batch of tombstones, a node looks at the successors' other folders. A replacement stops the `collect` for each output whose delivered successor the nodes no longer have.
The command says so and exits with 1, which took a counter in the catalog and in `status`.

**Test.** tests/core/outputs/test_lookout.py, `test_a_collect_that_is_the_first_to_meet_a_dead_folder_spares_last_versions`.

**Cost, and what else was considered.** With routes, one small order for each folder and batch, and a `collect` waits while one is away. After a whole copy of a folder with `drop`, `collect` must be given again, with `--unreplaced`: the copy is not searched for the dropped successors.
One look as the command is given, as for a delete, was rejected: it would refuse a `collect` during an outage, and miss a disk that dies during a long one.

**Since then** [one look for the files](../seen-before-removal.md) has taken the place of this fix.
