# A reason forged a line of `status`

A model tester found it at 81d249f5, with a script of this name. A line break in `--reason` gave a false `ALARM:` line.

**Cause.** Reasons were quoted as they were.

**Fix.** The texts of stops and alarms spell control characters out. The stored reason is unchanged.

**Test.** `tests/coordinator/test_downloads.py`, `test_a_reason_cannot_begin_a_line`.
