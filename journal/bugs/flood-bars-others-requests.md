# Requests waited for days behind a flood that claimed their files

Found by a model, in a simulated crowd that was not kept: the slowest 1% of the other groups' requests waited 28 hours.

**Finding it again.** A flood of 14 times the buffer with short tasks showed nothing: the others waited at most 36 minutes. One of 8 times, with tasks of 20,000 s, showed it within two hours, and 52 of their stops were shut. After the fix none was.

**Cause.** The production's reads leave files on disk for the flood, whose slots cannot keep up. At twice its limit nobody could read a file that the flood claims, and it claims much of the archive.

**Fix.** What a healthy request keeps will go. So only the sweep stays barred from its files. Other healthy requests may read them, within their own limits, until requests hold their whole pool.

Stalled and held requests at first went on barring everybody. A model tester then showed one owner's workerless requests stopping another's for the same files, with half of the buffer free (`workerless-request-stops-anothers`).
So one rule now holds for both, and it leaves the last eighth. Past that the cap forces the wait, since each such read stays for good. `test_workerless_requests_stop_their_sharers_only_at_the_last_eighth_of_the_buffer` shows it.

**Test.** `test_a_request_is_served_though_a_slow_flood_that_is_past_its_limit_claims_its_files`, in `tests/core/recall/test_requests.py`. Booked requests never waited there, so only the case with one input a task failed.

**Cost.** The flood is back under its limit a little later, and so the production reads the shared files later.
