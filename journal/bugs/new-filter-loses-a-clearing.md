# A hook whose filter changed as an alarm ended never heard that it cleared

**Found** by a model tester, who changed a hook's filter within 10 s of the end of an alarm that it had been told of.

**Cause.** A hook with another filter began with no raised alarms, and a clearing is queued only 10 s after the alarm was last seen.

**Fix.** The command carries over the raised alarms that pass the new filter. Those that stand are told again at once, since they might end before the next look. The others are recorded as queued and sent, so the log needs no new field.

**Tests.** `test_a_hook_whose_filter_changes_as_an_alarm_ends_hears_that_it_cleared` and `test_an_alarm_that_stands_is_told_again_under_another_filter` failed without the fix. So did the tester's script, which now holds.

**Cost.** An alarm that a new leader has yet to find again is not told a second time. Its clearing is.
