# One staged file that could not be unlinked made every later `submit` hang

**How it showed.** A model tester found it. The unlink of a released file kept failing with EIO. After a failover, a `submit` that
did not read that file had not returned in 45 s.

**Cause.** The removal stayed under way for ever, and a barrier waits for all that are.

**Fix.** No barrier waits for an unlink that has failed. The copy is never served again, keeps its room, and is tried again with
growing pauses. A broken copy that cannot be unlinked at the start counts against the share, and no longer ends the node.

**Test.** In `tests/storage/test_buffer_deletes.py`, `a_release_is_not_acknowledged_while_its_file_stays` and
`a_broken_copy_that_cannot_be_unlinked_does_not_stop_the_start`. The tester's script now holds, with its trigger and without, and
so it does when the new campaign reads that very file, with or without the failover.

**Cost.** Nothing that we know of.

**On the way.** We did not report the copy as gone: the leader would place another in its room, and the alarm about an unanswered
delete would end.

Since a delete [renames the copy first](r02-delayed-link-deletes-after-claim.md), the script's fault misses the file, and it cannot set
its scene up. With the fault on both names it holds.
