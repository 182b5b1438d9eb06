# A leader that stood still for 2 s during a trial of its disk gave up the lead

Found by the project's own tests.

**How it showed.** The test of a stalled loop in `tests/consensus/test_leadership_failover.py` failed now and then. With stalls at
random moments, 7 of 72 ended the term, all with "its network or disk is slow".

**Cause.** A trial of the disk runs every 3 s, and has 1.75 s by the loop's clock. A stall that fell into one used that
up. The first guess, that a loaded machine had eaten the 0.4 s left of the lease, was wrong.

**Fix.** A trial during which the process stood still for half that time is void.

**Tests.** `tests/consensus/test_fitness.py`.

**Rerun.** No term ended in 72 stalls.

**Cost.** None.
