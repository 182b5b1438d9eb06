# A group that 0.4.0 had formed was split by a retry, or stayed split through a redo

Found by a model tester, on real processes.

**How it showed.** A sum over an intermediate parent had gone on without an abandoned task. After the upgrade, its retry gave a second, partial sum, and `wait` exited with 0. By reading, a group that 0.4.0 had split itself also stayed so for ever.

**Cause.** Earlier formats do not say whether a task was cut for lack of room, so every one over such a parent counted as cut. And only a new output made the former look at a group.

**Fix.** A group's only task counts as whole if its production has ever redone or abandoned a task, which is the only way for a group to gain outputs. A step that comes to its end, as after any redo, also joins the groups that are split though they fit.

**Test.** In tests/core/steps/test_former_whole_groups.py: the cases `stored_earlier`, and the tests about an earlier release.

**Cost, and what else was considered.** A group that 0.4.0 cut once for room, in a production that has also abandoned a task, is formed again, and is held for `--missing-inputs`. That is better than a partial sum. Joining at the upgrade itself was rejected: it would supersede the outputs of ended steps unasked. Several old tasks over an intermediate parent still count as cut, since that is what a lack of room gives.
