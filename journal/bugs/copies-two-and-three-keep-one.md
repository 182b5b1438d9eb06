# A file that was listed as copies 2 and 3 kept only the second

Found by a model tester, on real processes.

**How it showed.** The entry had one place, where 0.4.0 gave it both.

**Cause.** [The fix for third copies](third-copy-replaces-the-second.md) dropped them as a listing was read, before anybody knew whether the entry had a first copy.

**Fix.** The listing keeps its lowest two. The leader leaves the third out only if the entry has a first copy elsewhere, and that second or none.

**Tests.** `tests/inputs/test_inventory_copies.py`.

**Cost, and what else was considered.** An entry does not store its copies' numbers. So copy 1, listed after 2 and 3, takes the place of 2 and not of 3, as in 0.4.0. Both places are true ones.
Storing copy 3 as the first would avoid that, but it would then be the one that is read.
After copies 2 and 3, the entry is the very one that copies 1 and 2 at those places give, and for that a new copy 1 is a repack. So only a stored number could serve both,
which means a new column in every inventory. The test's case for that order is kept, and is expected to fail.

**Tried, and not kept.** Copy 3 was stored in the first place, and copy 2 in the second. The late copy 1 then came right, but 5 of the 71 cases failed, since copy 3 became the one that is read.
By its rule, a listing of copies 2 and 3 could also no longer move a repacked copy 3, which looks like a copy 1. A stale place is worse than two true ones.
