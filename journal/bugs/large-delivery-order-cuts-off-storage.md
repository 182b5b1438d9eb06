# An order for outputs with many files outgrew a frame, and cut storage nodes off for ever

A model tester found it on real processes. Seventy outputs of 2,000 files made the nodes lose their links 164 times in a minute.

**Cause.** An order was bounded by outputs and by their content, but not by its own lists. **Fix.** It ends with the output that takes those past 1 MiB, superseded versions included. Such outputs now go one an order.

**Test.** `tests/core/outputs/test_delivery_of_owed_outputs.py`, `test_an_order_is_bounded_by_the_names_that_it_lists`, which fails on e457525. The tester's script now holds, with its trigger and without.
