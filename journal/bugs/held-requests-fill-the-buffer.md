# One owner's failed requests took the whole buffer

Found by a model tester, on real processes.

**How it showed.** 110 requests with a bad command kept 99%, and stopped two other groups.

**Cause.** A held request moved to the stalled account. That emptied the healthy one, and a line that holds nothing may pass every limit. On an idle site there was a second way: a request at its owner's limit was given a seat, while that owner's reads were still under way.

**Fix.** `Requests.allow` is the one test for a read or a booking. An owner whose stalled requests pin twice the pool that all stalled ones leave gets no more, and no seat. `why` says so, with an alarm, and yielding frees them. Past half the buffer, the pass for an empty line shrinks with what is left.

**Test.** `test_one_owners_failed_requests_leave_room_for_everybody_else` and the next, in tests/core/recall/test_requests.py.

**Cost, and what else was considered.** That owner's sound requests now wait too, so the manual's "they stop no healthy request" holds only for other owners. It cannot hold for all: nobody knows that a request is sound until its files are in, and a held one's may not be evicted. So either its owner waits at some point, or the buffer fills and everybody does. A limit of a third at all times was dropped, since on an idle site a mere pool outage leaves an owner with half. What is under way when the limit is met still comes: 42% and 76% in the test.
