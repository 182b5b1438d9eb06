# `detail` told of a campaign that never became durable

Found by a model tester, on real processes, with the script `votes/detail-tells-of-uncommitted-campaign.py`.

**How it showed.** A `detail` waited on a slow append, a `submit` arrived meanwhile, and the leader then lost its majority.

**Cause.** The route confirmed first and read afterwards.

**Fix.** It reads, and then confirms, through the same wrapper as the other reads. So do the routes for the inventory, stories and logs, which confirmed only in the middle.

**Test.** `tests/coordinator/test_inquiries.py`, `test_a_detail_has_nothing_that_came_while_it_waited_for_the_log`.

**What failed, and wrong guesses.** Nothing failed.

**Cost.** One more append for a listing of the inventory, a story or a log.
