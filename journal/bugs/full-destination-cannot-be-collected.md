# `collect` freed nothing at a full folder

A model tester found it on real processes. Only a removal by hand ended it.

**Cause.** The tombstones come first, and found no room.

**Fix.** A folder keeps a reserve of 256 KiB, which only tombstones may take, and no file is delivered until it is whole again. After a failure the clerk tries a sixteenth of its batch, and tombstones go first and alone.

**Test.** `tests/storage/export/test_folder_doubts.py`, `test_only_tombstones_take_the_reserve_of_a_full_folder`.

**Cost.** That room. **Open** for a full quota at an object store or a grid server, which have no common answer for it.
