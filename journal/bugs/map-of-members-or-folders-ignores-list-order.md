# `map` sorted a list of members or folders

A model tester found it. The results were in another order, and a repeat was dropped.

**Cause.** Only `files` kept the list's order.

**Fix.** All three do, and refuse a repeat. A name that another's `shared` would take is refused too. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_a_map_keeps_the_order_of_members_and_folders_and_drops_none`.
