# Requests for a held cartridge stopped their owner's others

Found by a model tester, on real processes.

**How it showed.** Twenty bookings filled her healthy account, and a request for another cartridge waited beside idle drives.

**Cause.** Only a library that is out made a booking count as stalled.

**Fix.** Any cartridge that cannot be mounted does. A request that has yet to be booked waits in the stalled line, and moves when the cartridge opens.

**Test.** `test_requests_for_a_held_cartridge_stop_no_other` in tests/core/recall/test_requests.py.

**Cost, and what else was considered.** Queueing such a request wholly, as for a library that is out, would have stopped its tasks on other cartridges. Its booking yields only if its owner reaches the limit on stalled requests.
