# A bad release's probes hid the stall of the campaign that it held up

A model tester found it on real processes. No `campaign_stalled` came in 100 s.

**Cause.** Any attempt anywhere excused the silence of the tape.

**Fix.** Only those of a campaign that advances do.

**Test.** `tests/core/test_scheduler_isolation.py`,
`test_the_probes_of_a_bad_release_do_not_hide_the_stall_of_a_campaign_beside_it`. It fails without the fix. The
tester's script now holds, with its trigger and without.

**Cost.** None.
