# Last copies went, though their folder had been replaced

Found by a model tester, on real processes.

**How it showed.** A parent with `drop` had delivered all, and its step was slow. The folder's disk was replaced. As the step read on, the parent's outputs were dropped, with no alarm. They went even while another campaign's alarm named the folder (`parent-drops-during-folder-alarm`). Two campaigns could also give a new folder two marks, so that the operator's `mkdir` reached only one (`two-marks-hide-replaced-folder`).

**Cause.** A folder was looked at only when there was work for it, and a delivery counted for ever.

**Fix.** A `Lookout` has a node find the marks after the decision to remove an output, and before the removal. The turnover and `outputs --delete` both pass it. A first mark is put in place by one rename.

**Test.** tests/core/outputs/test_lookout.py, and `test_two_nodes_that_mark_a_folder_at_once_give_it_one_mark`.

**Cost, and what else was considered.** Such a removal waits for one small order. An owner who has removed the folder must say so before a delete, since that looks just like a dead disk. A periodic look at all folders was rejected: it leaves a window, and would raise alarms for ever about results that were moved on purpose. So an ended campaign is still called `done` until something is to be removed.

**Since then** each removal [looks for the files](../seen-before-removal.md). **Open:** with nothing to remove, an ended campaign raises no alarm. That look gives the same answer for a lost file and for one that its owner has moved on, so it cannot support one.
`test_an_ended_campaign_learns_that_its_folder_is_another` is expected to fail.
