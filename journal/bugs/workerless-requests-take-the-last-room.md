# Requests with no workers took the last room beside a stalled production

Found by a model, while tracing site 10042 of `bench/compare.py`. During its pool's outage the buffer went from 89% to 100% full.

**Cause.** The limits on stalled requests counted only other requests. So beside a stalled production they could take all that it had left, and a healthy newcomer on another pool then had no room.

**Fix.** `Requests.allow` gives a stalled line nothing that would leave under an eighth of the buffer beside the requests and the sweep's sick campaigns.

**Test.** `test_workerless_requests_leave_the_last_room_beside_a_stalled_production`, in `tests/core/recall/test_requests.py`.

**Cost.** More such requests stay queued until their workers are back.

**The referee's violations on 10042 stay.** It wants every campaign to have claims within a day. There the only pool is away for three days, and no task can free a file. Requests with several inputs a task keep coming.
Booking them all would need more than the cap: 25 were still queued with the buffer full. They could have claims without room only with a seat each, and [seats that cannot help](requests-take-every-seat.md) stop other campaigns.
None of them could have run any sooner, and all had their files within eight hours of the pool's return.
