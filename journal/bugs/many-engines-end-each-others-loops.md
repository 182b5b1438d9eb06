# Many loops over leases ended each other with `TooFast`

**Found by** a model tester.

**How it showed.** With 120 engines, loops raised within 35 s, and lost their leases' files.

**Cause.** Each refusal started a search for the leader, which added requests, and a wait did not outlast refusals.

**Fix.** After `TooFast` a client keeps its leader, and pauses for longer each time. It never ends a wait, nor passes for the leader's end.

**Test.** In tests/client/test_transport_patience.py, `test_too_fast_starts_no_search_and_ends_no_wait`.

**What failed, and wrong guesses.** Nothing else was tried.

**Cost.** In a crowd a wait hears of the end some seconds later.
