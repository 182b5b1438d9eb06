# After a restore, notices came a second time without `maybe_repeat`

**Found** by a model that reviewed [the checkers' excuses](r39-checkers-excuses.md). The check `notifies` had ignored every notice after a restore. Without that excuse it broke
in the first run of the lab's part `backup`: the end of one campaign was told twice under one id, 133 s apart, both times with `maybe_repeat` false.

**Cause.** A new leader marks only the first notice in each hook's queue, since its predecessor can have sent no other. A backup may hold a longer queue, all of which was sent afterwards.

**Fix.** Each waiting notice whose id is from before the latest restore is marked. It costs nothing, but that one which never went out is marked too.

**Test.** `tests/cli/test_recovery_notices.py`, on real processes, fails at the second notice without the fix. Its first form queued three test notices and waited in vain: a hook holds only one of those.
