# A campaign was `done` while written-off nodes had outputs that its destination lacked

A model tester found it on real processes. `wait` exited with 7, and hooks heard of the end; with the nodes back it delivered the rest.

**Cause.** Stranded outputs were counted with lost ones. **Fix.** Only a lost output ends a delivery. **Cost.** If the nodes never return, the campaign is `delivering` until `node destroyed` says so.

**Test.** `tests/core/outputs/test_delivery_of_owed_outputs.py`, `test_a_campaign_is_not_done_while_written_off_nodes_have_what_it_owes`, which fails on e457525. The tester's script now holds, with its trigger and without.
