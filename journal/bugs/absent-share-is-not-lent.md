# Work waits for an absent node whose share leaves too little of the cap

**Open.** Found by reading, while [the stop behind a large file](unread-large-file-stops-campaign.md) was fixed. It takes a cap that was lowered to no more than the absent node's old share, or a file or task that is larger than what a node which was lost at work leaves of the cap.

**Cause.** The node may hold its whole share, and nobody can ask it. Two histories look the same to a new leader: in one the node is empty, and in the other it is full. Any read that helps in the first passes the cap in the second.

**Tried.** The live nodes now gather what is left, so the wait is only for room that may really be taken. `why` and `campaign_stalled` name the node, the bytes and `carousel node destroyed`. Recording each placement before its read would tell the two histories apart, but not help in the second, and would put the log in the way of every read. It was not built.

**Test.** `tests/test_remainders.py`, `test_files_are_read_under_a_lowered_cap_while_an_empty_node_is_away`, is expected to fail.
