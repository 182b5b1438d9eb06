# A hook whose filter changes as an alarm ends never hears that it cleared

**Found** by a model tester, who changed a hook's filter within 10 s of the end of an alarm that it had been told of.

**Cause.** A hook with another filter begins with no raised alarms, and a clearing is queued only 10 s after the alarm was last seen.

**Open.** No fix was tried, for lack of time. The record that sets a hook would have to carry over the raised alarms that pass the new filter.
`test_a_hook_whose_filter_changes_as_an_alarm_ends_hears_that_it_cleared` is expected to fail.
