# After a failover, no request could interrupt the old leader's reads

A model tester found it at 81d249f5, with a script of this name. A request for one file waited 3.5 hours of tape time.

**Cause.** An adopted visit had no turn, and only a visit with a turn can be cut short.

**Fix.** It gets a turn for the most urgent campaign that claims its next files. The first version also took the drive to be ready at once. The leader then chose the next turn in its first half second, when it books nothing, and 20 failovers cost 4 mounts.

**Test.** `tests/core/recall/test_drives_at_failover.py`, `test_a_request_cuts_short_a_visit_that_the_last_leader_ordered`.
