# No task of any campaign could commit while many large outputs were being deleted

**How it showed.** A model tester found it. With 20 ms for each unlink, deleting 3,000 outputs stopped another campaign for 42 s.
A million would take hours.

**Cause.** Files were unlinked on the one thread through which every store passes, a whole order at a time.

**Fix.** `storage/collector.py` takes 256 outputs at a time. It unlinks their files on a thread of its own, and then deletes the
rows between stores. A deep check first waits for any earlier order about the same outputs, and jumps the queue to do so, so it
never vouches for a doomed copy.

**Test.** In `tests/core/outputs/test_repair.py`, `outputs_are_stored_while_an_unlink_hangs`. The tester's script now holds,
with its trigger and without.

**Cost.** One fsync for each folder that a batch touches, on that thread. After a crash a row may be left without its file, until
the next listing.
