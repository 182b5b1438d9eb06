# With one of two racks away, the way to go on was refused, or not shown

A model tester killed one of two racks together with the leader. `why` offered two drains, and each was refused until the leader had heard the other node, so
no task ran. If tasks were running when the rack went, `why` called them overdue and offered `abandon`.

**Cause.** A drain was judged alone, and the absent neighbour counted as having no room. A run that waits to store its output looks like one that hangs.

**Fix.** A drain also passes if the nodes that are up have room for the outputs of all that are not. While under two domains are in reach, overdue
runs are put down to that.

**Tests.** `test_a_rack_that_was_lost_with_the_leader_can_be_drained` and `test_tasks_that_cannot_store_their_outputs_are_not_blamed`, in `tests/core/outputs/test_room.py`.
