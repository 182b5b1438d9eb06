# One hello of an owner hung every leader

A model tester found it at 81d249f5, with a script of this name. It listed 300,000 attempts of one task.

**Cause.** Only `slots` was bounded.

**Fix.** The frame and its lists have limits, and each message is made anew. [what-a-person-may-send](../what-a-person-may-send.md) has the design.

**Test.** `tests/coordinator/test_downloads.py`, `test_a_frame_with_more_than_a_download_can_hold_is_refused`.
