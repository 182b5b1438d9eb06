# A group's "Slots" counted attempts that held none, and its open campaigns left some out

Found by a model tester, in Chromium on a real cluster.

**How it showed.** Two groups had 7 and 2 beside "Busy slots 4 of 4". A campaign that was delivering counted as open in the total, and not in its group.

**Cause.** The column showed `attempts`, which includes those that wait on a worker. The groups counted campaigns with unfinished tasks, and the total those that had not ended.

**Fix.** `GroupStatus` gains `slots`, which adds up to the pools' busy slots. `attempts` keeps its documented meaning. The survey adds the campaigns that have no task left and have not ended.
A redo counts as part of its campaign, as it does in the heading of the list.

**Test.** `a_group_counts_its_busy_slots_and_a_campaign_that_delivers`, in `tests/web/test_page_of_a_cluster.py`.

**Cost.** One more pass over the workers in a `status`.
