# An alarm offered `limit --lift` for a limit above the cap

**Found** by a model tester, who lowered the cap under a standing limit. `campaign_too_large` named the lift as its first cure.

**Cause.** The alarms and `why` asked only whether there was a limit.

**Fix.** They offer it only if the limit is below the cap.

**Test.** `test_a_limit_above_a_lowered_cap_is_no_cure` in `tests/core/plan/test_splits.py` failed before the fix. So did a script on real processes, which now holds, with its trigger and without.

**Cost.** None.
