# A sample with a temporary exit code never ended

Found by a model tester, on real processes.

**How it showed.** `submit --sample` had not returned after a minute of failures.

**Cause.** A sample had no retries, but kept `temporary_exit_codes`, which use none.

**Fix.** It keeps none.

**Test.** tests/client/test_submission_samples.py.
