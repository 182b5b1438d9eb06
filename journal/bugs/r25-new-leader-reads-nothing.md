# A new leader read nothing for anybody while a node was down whose room joined tasks needed

A model tester found it on real processes. A campaign with one input a task, on other files, had no commit for 62 s.

**Cause.** As in [the stop behind a hung task](frozen-behind-hung-task.md), which has the fix.

**Test.** `tests/core/test_scheduler_isolation.py`,
`test_a_new_leader_that_misses_a_node_reads_for_campaigns_that_no_proof_counts`. It fails without the fix. The
tester's script now holds, with its trigger and without.
