# Owners shared nothing until a group existed

Found by a model tester, on real processes.

**How it showed.** Ann's 12 campaigns ran 116 tasks, and Bob's one ran 12. They also had one account of room, so her held requests stopped his.

**Cause.** With no groups, `party_of` dropped the owner along with the group.

**Fix.** It keeps the owner.

**Test.** `test_owners_share_the_slots_though_there_is_no_group` in tests/core/recall/test_requests.py.
