# A new leader could fail to look for lost outputs at their destination

Found by a model, on real processes, while it tried [another fix](dropped-and-replaced-counts.md).

**How it showed.** After 2 of 14 restarts of the coordinators, a campaign with an output that a restore had left lost stayed `delivering`, with no order out, and `wait` did not end.

**Cause.** A new leader counts its losses one page in each step. If every node had joined by the route's first sweep, that could come before its campaign's page. It found nothing to look for, and nothing began another.

**Fix.** Once the count is done, any new loss has the routes sweep again.

**Test.** `tests/coordinator/test_superseding_restored.py`, `a_new_leader_looks_for_them_though_every_node_joins_before_it_has_counted_its_losses`. On real processes, 20 restarts in a row then ended well.

**Cost.** One more sweep of each campaign that owes outputs, whenever outputs are lost.
