# Four tests failed on answers that were right

Found by the full test run and by fresh seeds. A model traced each one. No seed or limit was changed.

**A shared folder.** Two tests of tests/storage/export/test_folder.py delivered to `common`, and the second took the first's standing outputs for superseded files. The guess was timing. It failed whenever one process ran both. Each has its own folder now.

**Advice for another campaign.** In seed 22 of `test_intermediate_outputs_never_fill_a_small_area`, `why c0` said `amend step0 --no-intermediate`, and the trial's owner amended `c0`, which then rightly kept 252 bytes. Doing as it is told, it keeps 48.

**`not_found`.** An output that loses both its folder and its copies is `not_found`, and the trials waited for `lost`. They now require that alarm, with the exact count (`test_outputs_that_lose_their_folder_and_their_copies_are_reported`).

**Two redos at once.** In seed 7700031 of `SlowPlanTrial`, a redo withdrew its revision, and another took two of its tasks before it was declared. A coordinator takes redos in turn and finishes a refused one itself; the trials do neither.
Their owner now gives such a redo again. At first it did so for any half-done redo, which could have hidden a bug. Now the redo must have been refused for that race.
