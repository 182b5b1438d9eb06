# A `stage_command` that was run again recalled files that had been released

Found by a model tester, on real processes.

**How it showed.** They stayed in HPSS's scratch for good, past `staged_bytes` and on no record. One bad file did it, and so did a request that interrupted a production (`request-recalls-released-files`).

**Cause.** A second run takes the request's files that are offline, as a released one is.

**Fix.** A release takes the file out of its request, and every run keeps to those that are left.

**Test.** `test_a_stage_that_is_run_again_recalls_no_released_file`.
