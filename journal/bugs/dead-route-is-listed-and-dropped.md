# Outputs were listed and dropped after their route was known to be dead

A model tester found it on real processes, as a gap in [the fix for destinations](replaced-folder-lists-files-it-never-had.md).

**Cause.** Only a failed manifest gave back what waited, and a route's outage fails no manifest.

**Fix.** In a campaign with routes, an outage that a node begins to report voids all arrivals that have yet to be recorded. A node that goes on failing voids no more, or it could starve the others.

**Test.** `tests/core/outputs/test_places.py`, `test_what_waited_for_a_manifest_when_its_route_failed_is_delivered_again`.

**Cost.** Those outputs are read back once more.
