# Productions that stalled one after another filled the buffer

Found by a model tester, on real processes.

**How it showed.** After 18, a healthy one that shared nothing with them committed nothing.

**Cause.** Each newcomer could take a fifth of what was left, or an eighth to stream, and more after a few commits. So the rest shrank geometrically.

**Fix.** Once the sick hold two thirds, a newcomer's part shrinks with the rest. The rest then falls as 1/n. Below two thirds nothing changes.

**Test.** `test_productions_that_stall_in_turn_leave_room_for_the_next` in tests/core/recall/test_requests.py.

**Cost, and what else was considered.** A newcomer beside such a buffer earns its window more slowly. The first version let a window fall under one task, and an older test's stranger then crawled in the last tenth of the buffer. A fixed bound on what the sick hold is impossible: each newcomer must get at least one task, and may then fall sick.
