# A checkpoint that met a full disk ended the coordinator

A model tester found it on real processes. The file that did not fit was the ledger's segment.

**Cause.** Polars reports a full disk as `ComputeError`, and only two kinds of error were caught. The charts, open
campaigns and searches of the ledger had the same gap.

**Fix.** Such work runs within `troubles.alone`: any error, or a panic of Polars, raises the alarm `leader_work_failing`
until the work succeeds. A failed segment's files are removed. An error inside the core still ends the process.

**Test.** `tests/coordinator/test_troubles.py`, `test_a_chore_that_fails_raises_an_alarm_until_it_works` and
`test_a_search_of_the_ledger_that_fails_is_answered`. It fails on e457525. The tester's script now holds, with its
trigger and without.

**Cost.** A bug there no longer shows as a crash. So a test whose own process logs such a failure fails, unless it is
marked `unforeseen`.
