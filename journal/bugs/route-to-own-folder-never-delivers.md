# A route to the destination's own folder stopped all delivery, with no alarm

A model tester found it on real processes. The same order went out again without a pause.

**Cause.** The route's mark was looked for in one table, and its learning recorded in another.

**Fix.** `Outlet._marks` has the marks of all places, its own among them.

**Test.** `tests/core/outputs/test_places.py`, `test_a_route_may_lead_to_the_destinations_own_folder`.

**Cost.** None.
