# A drain waited for the last reader of a shared input on that node

A model tester found it on real processes. The node stayed `draining`, with that one file, and no reason was given.

**Cause.** Nothing moved a claimed copy.

**Fix.** Hot files [go to the other nodes](r25-hot-file-stops-linked-campaign.md). One that finds no room there is tried again every 6 s at most.

**Test.** `tests/core/buffer/test_moves.py`, `test_a_drain_does_not_wait_for_the_last_reader_of_a_shared_input`. The tester's script holds, with its trigger and without.

**Cost.** An attempt that is fetching the old copy as it goes starts again, with no retry used. Files with fewer than eight readers still leave with their last task: moving those would copy a third of a large buffer, to save the time of a few tasks.
