# A small campaign's task with one input waited for the sweep, while its others overtook

Found by a model on site 10130 of `bench/compare.py`, where a request of 11 files, two a task, waited 234 h for its last file.

**Cause.** `Overtaking` took tasks with one input only from campaigns that have no other kind.

**Fix.** Once a campaign has no task with several inputs left to start, its next batch is of those with one. The site's longest wait is then 66 h, behind a broken production.

**Test.** `test_nor_does_its_last_task_which_has_only_one_input`, in `tests/core/recall/test_overtaking.py`: 6,200 s before, and 1,400 after.

**A wrong guess.** Another request there held a seventh of the buffer, so we first let small campaigns leave more stakes. That changed nothing.
