# `amend --until on_tape --drop` dropped routed outputs that were not on tape

Found by a model tester, on real processes.

**How it showed.** The answer read "(* to SITE), until on tape, then dropped", and everything was dropped at once.

**Cause.** `--until` sets only the destination's own, and its words came after the routes.

**Fix.** It is refused while a route would not wait, unless `--routes` says what each is to do. The words now follow the place that they are about.

**Test.** `test_waiting_for_tape_is_not_promised_for_routes_that_would_not_wait` in tests/core/outputs/test_archiving.py.

**Cost, and what else was considered.** A break for scripts that do this. Setting every route was rejected: a route to a disk would wait for ever.
