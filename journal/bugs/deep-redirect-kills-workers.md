# A redirect to a name 1,500 folders deep ended each worker

**Found.** By a model tester. The worker exited with `RecursionError`, and again after each start.

**Cause.** `mkdir(parents=True)` recurses, and the name had no limit.

**Fix.** A new command is refused past 500 folders. A stored one, or one whose folder's name is too
long, fails its attempt as a bad command. See also [deep folders](deep-folder-kills-worker.md).

**Test.** `tests/worker/test_scratch.py`, `test_standard_output_goes_only_so_deep`. It failed before
the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** None.
