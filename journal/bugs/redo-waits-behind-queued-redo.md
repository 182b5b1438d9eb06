# A redo that was queued for room held up every other redo and delete

**Found** by a model tester, on real processes. Each took 57 s, about other campaigns. For `outputs --delete` that was new, since it had come to take the same lock.

**Cause.** `superseding.redo` held `redo_lock` until the core answered, and the core waits for the new campaign's claims: a minute
for room, and with no limit for a fence. `finish_redos` and the copying of shared files did the same.

**Fix.** The core answers once the campaign is recorded. The caller gives the lock back, and then waits for each campaign that it
has made (`Engine.answer_when_settled`).

**Test.** `tests/coordinator/test_calls.py`, `test_a_redo_that_waits_for_room_holds_up_no_other_command`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.

**On the way.** The repeat's way of waiting was not used. It begins with a fence, which for a campaign with no plan yet could take in
deletes of files that it does not read.
