# Requests for a held cartridge took all 200 seats

Found by a model tester, on real processes.

**How it showed.** Another group's campaign was queued on an idle site.

**Cause.** The first request of each line got a seat whenever nothing moved, though a seat cannot mount a cartridge. That path also had its own test of the seats, which lacked the group's part.

**Fix.** They wait [in the stalled line](held-cartridge-stops-other-requests.md), which gets no seat. Both paths use `_group_has_a_seat`.

**Test.** `test_requests_for_a_held_cartridge_take_no_seat` in tests/core/recall/test_requests.py.
