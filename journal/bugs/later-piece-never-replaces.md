# A later piece of a remade output was refused for ever, for a bad file that waited for its delivery

**Found** by a model tester, on real processes. It came with the fix of [redo-overwrites-last-sound-copy](redo-overwrites-last-sound-copy.md).

**Cause.** Only the first piece carries the old files, and it had gone before the others committed. The parcel that only removes waited for every heir to be delivered.

**Fix.** That parcel also goes once the heirs that are not delivered have been refused, and are on the nodes. They are then tried again, and hold nothing meanwhile.

**Test.** `tests/core/outputs/test_parcels.py`, `it_frees_the_path_of_a_later_piece`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** Such a piece is refused once, with an alarm for a second or two. Giving the old files to every piece would be quadratic in their number.
