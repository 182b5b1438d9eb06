# Files that the site had lost filled the cap for six hours, and sound campaigns stopped

A model tester showed this on real processes. It came from the fixes in `657ace41`.

**Cause.** An entry whose poll failed kept all its room for as long as it kept its place on the list.

**Fix.** After a minute it counts only for what its file takes on the disk, and stays listed. [One deleter for each copy](../one-deleter-for-each-copy.md#four-guesses-that-passed-for-facts) has the design.

**Test.** `tests/tape/test_online_files.py::test_files_that_never_come_give_their_room_to_others_and_stay_listed`.
