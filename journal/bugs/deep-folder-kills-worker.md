# A task that left folders 1,000 deep ended its whole worker

**Found.** By a model tester. One odd archive was unpacked, the worker exited with `RecursionError`,
and its scratch stayed.

**Cause.** `shutil.rmtree` and `os.walk` recurse in Python 3.11, and the worker took any unforeseen
error for its own end.

**Fix.** Removal and listing are loops, and removal holds one descriptor at any depth. An output
that is over 500 folders deep, or whose path is too long, is the task's failure, so it cannot reach
those who deliver or fetch it. Any other error in an attempt ends only that attempt. It uses a
retry, so that a task that draws it everywhere is held in the end. Texts in a report are made
encodable.

**Test.** `tests/worker/test_scratch.py`, `test_folders_of_any_depth_are_removed`, and
`test_an_unforeseen_error_ends_only_its_attempt` in `test_node.py`. It failed before the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** Outputs deeper than 500 folders are refused.

**On the way.** The old test that such an error ends the worker hung the first run. It now raises
its error outside an attempt, where it is still fatal.
