# A replacing redo whose outputs were all refused filled the output area, and stopped every campaign

**Found** by a model tester, on real processes. It came with the fix of [traded-names-with-drop-deadlock](traded-names-with-drop-deadlock.md).

**Cause.** No refused output of such a redo counted as backlog, since its later tasks might free the path.

**Fix.** They count against a second bound: nine tenths of the room that others leave, which is short of the mark at which nodes are full.

**Test.** `tests/cli/test_steering_redo_leftovers.py`, `a_redo_whose_outputs_are_all_refused_leaves_room_for_others`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** Such a redo takes more of the area than the half that the tester expected, and others have the rest until its owner acts. One that
trades more names at a time than fit waits for its owner, with an alarm.

**On the way.** Asking the ledger whether the file in the way is a superseded one would stop this case at half. It was not built, since a large
trade of names would still fill the area, and so needs the bound too.
The test at first waited for a message of `why`, and failed now and then once the storage nodes had begun to pace such campaigns too:
attempts that wait for room have a message of their own. It now counts the commits.
