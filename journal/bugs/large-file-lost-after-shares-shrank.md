# A large file was never read again once the shares had shrunk below it

**Found** by seed 95001433 of `bench/trials.py --changing`.

**How it showed.** A campaign stayed at 23 of 24 tasks for good, with an empty buffer and idle drives. The last file was
"waiting to be read", and `why` said "all its files are staged". On real processes: two nodes share a cap of 8 MB, a file of
3 MB is on order, and a third node joins. The campaign had not finished 110 s later. Without the third node it finishes.

**Cause.** A plan takes every file that is staged or on order as read, and asks only whether the others fit on a node. The new
node made each even share smaller than the file, but the plan that followed saw its read on order, so it was certified and kept
the even split. The read was then taken back, since its node had shrunk. The file went back among the unread, and the next visit
struck it out as too large, trusting that whatever changes that also makes a new plan. Nothing did. The same followed if a
staged copy was lost after the shares had shrunk.

**Fix.** A file that goes back among the unread now asks for a new plan, if it is larger than every share and than any file that
the plan had yet to read (`Course.outgrown`). That plan counts it, so it asks only once, and the usual choice of a split gives
one node enough. Where no split can, as under `carousel limit`, `why` now says that the buffer is too small, and names the cure.

**Tests.** In `tests/core/plan/test_splits.py`: `test_a_read_that_a_new_node_leaves_too_large_for_any_share_gets_another_split`,
`test_a_lost_copy_that_no_share_would_hold_any_longer_gets_another_split` and
`test_a_lost_copy_that_the_limit_keeps_from_coming_back_is_not_called_staged`. Their cases with one input a task fail without
the fix. Those with several passed before. The seed is in `tests/trials/test_trials.py`. The real cluster now finishes.

**Guessed wrongly.** An `inventory correct` had reopened the stuck task, and was the first suspect. The plan after it had the
file, and its read was ordered as usual.

**Cost.** One more plan when such a copy goes.
