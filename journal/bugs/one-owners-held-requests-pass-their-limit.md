# One owner's held requests pinned 91% of the buffer, against a limit of 40%

A model tester found it at 81d249f5, with a script of this name. Sixteen requests with a bad release all ran before the first failed.

**Cause.** The limit counted only requests that had failed already.

**Fix.** It counts all that the party's requests have open or held. The first version missed tasks between their failure and the weighing of held inputs, and let one more request in.

**Test.** `tests/core/recall/test_lanes.py`, `test_requests_that_all_run_before_any_fails_pin_two_fifths`.
