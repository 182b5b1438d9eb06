# A campaign whose staged files were all bad was probed for ever

A model tester found it on real processes. With 30 bad files in a row and a buffer of 20, none of its 70 sound tasks
ran. An alarm said that all its tasks fail.

**Cause.** Probes were taken only from staged tasks, and a failure counted only after a later success.

**Fix.** Once the quick probes have failed and the campaign is over budget, up to 16 *scouts* are read from all over it, one at a time (`core/recall/scouts.py`). They take at most an eighth of the buffer, or one task, and never the last free room or another's reserve. The guard judges their reads like any other.

**On the way.** That alone gave exactly one commit. The bad tasks failed again *after* the scout's success, so nothing was charged, more bad files were read, and the second trip had no room for a scout. So a task that fails both before and after a scout's success is charged, unless another such task succeeds. Nothing more is read for the campaign until those are settled. With a first bound, a little past the campaign's window, a bad release came to hold 59 files of 60 under successive leaders.

Deferring the tasks that fail as probes was rejected: in a real outage it would unstage sound ones, and it takes a probe for each bad file.

**Cost.** A bad release makes up to 16 mounts for one file each, under each leader, and holds those files. An outage that lifts for just one scout, and returns, uses the retries of the tasks that had failed. A campaign whose scouts all fail, or have no room, is probed as before: that is how a bad release looks.

**Test.** `tests/core/recall/test_scouts.py`, of which six cases were seen to fail without the fix. The tester's script holds, with its trigger and without.
