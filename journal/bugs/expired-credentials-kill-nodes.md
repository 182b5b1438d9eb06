# S3 credentials that ran out ended every storage node

A model tester found it on real processes. Each node that got an order exited with botocore's `RuntimeError`, and the order went on to the next.

**Cause.** Only listed types of error counted as an outage. **Fix.** Any error in a delivery or in tidying up is one, and the alarm has its text. Neither changes anything that the node keeps. **Cost.** A mistake of our own in
that code now shows as a failing destination.

**Test.** `tests/storage/export/test_export_races.py`, `test_credentials_that_have_run_out_are_an_outage`, which fails on e457525. The tester's script now holds, with its trigger and without.
