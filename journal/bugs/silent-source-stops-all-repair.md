# A source that fell silent during an order to copy stopped all repair for many minutes

**How it showed.** A model tester found it. 75 s after the source's write-off all 400 outputs were still degraded.

**Cause.** The target tried the source anew for each output, four at a time and for 5 s each, and the leader waited for its
answer.

**Fix.** The order [lapses](hung-disk-stops-all-repair.md). The target also gives up the rest of an order once a copy has
taken 3 s to fail, which frees its four turns for other orders.

**Test.** In `tests/core/outputs/test_repair.py`, `a_source_that_stalls_ends_the_order` and
`an_order_that_is_never_answered_stops_no_repair`. The tester's script now holds, with its trigger and without.

**Cost.** Nothing that we know of.

**On the way.** Ending the order at any failure was the first idea. A few files that always fail at once could then starve the
rest in every round.
