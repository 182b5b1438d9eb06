# After a read-only spell, an empty output area refused every output until its node restarted

**How it showed.** A model tester found it. The disks were read-only for 20 s while workers stored large outputs. Afterwards the
nodes held 0 of 100 MB and had no room.

**Cause.** The draft's unlink raised before the reservation was given back. The raw error also ended a node that was the target of
a repair.

**Fix.** The reservation is given back first, and an error from removing a draft is passed over, in `files.replacing` too.

**Test.** In `tests/storage/test_space.py`, `an_output_that_a_read_only_disk_refuses_keeps_no_room`. The tester's script now
holds, with its trigger and without.

**Cost.** Nothing that we know of.
