# `notify add` with another `--only` or `--campaign` dropped the notices that waited

**Found** by a model tester, by reading, and then shown on real processes. A hook had failed, and the end of a campaign waited for it. It was mended with `--only ends`, and never heard of that end.

**Cause.** A hook with another filter begins anew, and a new hook is not told of campaigns that had ended.

**Fix.** The command queues again, with their ids, the waiting notices that pass the new filter, and its answer counts the others. What the hook knew of campaigns' ends is carried over. The records mean what they did, so an old log reads as before.

**Test.** The two tests with `filter` in their names in `tests/core/people/test_notices.py` failed before the fix. The script holds, with its trigger and without.

**Cost.** The notices are written to the log a second time. As before, such a hook hears again of the alarms that stand, like a new one.
