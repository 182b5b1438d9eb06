# A copy that moved pushed out a spare mirror, and then failed

A model found this by reading the code.

**Cause.** The node refuses a copy while it deletes mirrors for it. The tape service offers a refused copy again, but the node did not.

**Fix.** `StorageNode._take` tries again for half a minute while the node is making room.

**Test.** `tests/storage/test_mirrors.py::test_a_copy_that_moves_takes_the_room_of_the_mirror_that_it_pushes_out`.
