# A light user waited behind all the older requests of a flood in his group

Found by a model tester, on real processes.

**How it showed.** Ann had 150 requests under way in a group with one drive's share. Bob's one request waited while 36 more of hers ended.

**Cause.** Waiting lanes take turns by the drives that they hold, less how late they are. When the group's drive fell free neither held any. A flood is always as late as can count, and the tie went to the oldest request.

**Fix.** Lateness does not count for a party that asks for over an hour of all drives and has had more than its share. It counts again once the party is under its share, so the flood cannot starve.

**Test.** `test_a_light_user_does_not_wait_for_the_late_requests_of_a_flood_in_his_group`, in `tests/core/recall/test_errands.py`.

**Cost, and what else was considered.** Ordering by past use alone was [measured before](../requests.md), and doubled the longest wait of `picks`.
