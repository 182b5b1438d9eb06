# `redo --replace-superseded` removed the only copies of what another owner's step had delivered

**Found** by a model tester, on real processes. His destination kept the setting for good, and her dry run
spoke only of her own.

**Cause.** The flag was set on every step that the redo reached.

**Fix.** It holds only for campaigns with the same owner as the named one, and the dry run names each
destination that it changes.

**Test.** `tests/cli/test_steering_redo_review.py`, `test_replace_superseded_holds_only_for_the_owners_own_steps`. It
fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** An operator's redo also leaves other owners' destinations alone; `amend` sets the flag there.

**On the way.** Going by the caller's rights was the first idea. The campaigns' owners are in the catalog, so
a leader that finishes a redo with no caller decides the same.
