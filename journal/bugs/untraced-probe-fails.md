# Where nothing is traced, a probe that nothing waits for fails a sound attempt

**Fixed.** [Statuses alone](../statuses-alone.md) decide now: a process that nothing waits for counts, traced or not, and `may_fail` excuses it.

**Until then it was open.** In part: a probe that says no in silence now passes. It is the sibling of [a tester's find](unwaited-probe-fails-sound-payload.md).

**Cause.** Untraced, the keeper first meets such a helper as a zombie, which has no descriptors to look at.

**Fix.** Reaping a process adds its count of written bytes to the reaper's. One that ended with 1 by the command's end, and wrote nothing, does not count. That covers `grep` with no match.

**What stays.** A probe that complains, as `git describe` does outside a repository, has the same status and counters as the `gunzip` of `cat cut.gz > >(gunzip > y)`. One of them must be
judged wrongly, and a failure that names its cause is the safer. Waiting for the probe cures it.

**Test.** `tests/worker/test_sound_scripts.py`, `test_an_untraced_helper_whose_answer_was_read_need_not_be_waited_for`. Its silent cases failed before the fix, and its loud one is expected to fail.

**Cost.** Untraced, a background job that exits with 1 before it has written a byte goes unseen again, as in e457525.

**On the way.** The keeper's own handler for CHLD writes a byte, so that signal is blocked between the two readings.
