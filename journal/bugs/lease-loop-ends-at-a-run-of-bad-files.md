# A loop over leases ended after a run of bad files, with sound tasks left

Found by a model.

**How it showed.** It was found by reading, and repeated on real processes. The loop ended 30 s after the breaker had tripped, though probes were still to come.

**Cause.** Only `map` had been taught to [wait for probes](map-gives-up-on-run-of-bad-files.md).

**Fix.** Both now go by `waiting.has_hope`.

**Test.** tests/client/test_leases.py, `test_a_run_of_failures_ends_no_loop_before_the_sound_task_is_tried`.

**Cost, and what else was considered.** A loop whose tasks all fail ends only after its probes.
