# `failures` counted each try of a bad file as a held task

Found by a model tester, on real processes.

**How it showed.** It said 4 for one task, and still 4 once that had committed.

**Cause.** Each hold was added to the count, and nothing was taken off.

**Fix.** Each reason notes up to 64 of its tasks. `failures` counts those that are held now, and never more than the campaign has. That also mends the counts of earlier releases. A file whose tasks are free stays listed, with 0.

**Test.** `tests/core/catalog/test_failure_groups.py`.

**Cost, and what else was considered.** A new field in the catalog. To note all tasks would put millions into each checkpoint for one shared file, so with over 64 tasks, of which some are given up, a reason's count is an estimate.
