# A trial ended before its `collect` had

Found by a model, in a run of the tests.

**How it showed.** `test_far_more_outputs_than_the_window_holds_are_all_delivered` failed with old files still there, once a failover had come 2 s into the `collect`.

**Cause.** The test was wrong. No rule of a trial waits for a `collect`, so it ended at its first audit, after 50 s. In batches of 3 files, 6 of 72 were left then. All had gone by the next audit.

**Fix.** That trial goes on until the old files have gone, and fails if they outlast the patience that every other rule has.
