# The leader planned without end once the one node that a campaign fitted was written off

A model tester found it on real processes. At rest it used a whole core, and appended 40 entries a second.

**Cause.** A split whose nodes were all written off was offered and chosen, and then ignored when the shares were set.

**Fix.** It is not offered.

**Test.** `tests/core/test_scheduler_isolation.py`,
`test_the_leader_rests_when_the_one_node_that_a_campaign_fits_is_written_off`. It fails without the fix. The tester's
script now holds, with its trigger and without.

**Cost.** None.
