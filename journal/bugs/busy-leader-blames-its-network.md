# A busy leader blamed its network, and handed over

Found while [broken hosts](broken-hosts-stop-all-commits.md) were tried at the brief's size, in one run of three.

**How it showed.** With 20,000 hosts failing their tasks, the leader ended its term: "its network or disk is slow, and that of c2 is not". All were on one machine.

**Cause.** Its echoes waited behind steps of 0.5 s. `is_busy` was to excuse that, but it times five turns of the loop afterwards, and those can all fall between two steps. A leader that hands over for its work gives the next the same work.

**Fix.** A trial of its network and disk is void once the loop has used 0.1 s of CPU without a break. The cost: a leader whose disk is slow, and that always has such turns, does not hand over.

**Test.** `tests/consensus/test_fitness.py`, `test_echoes_that_wait_behind_a_long_turn_are_not_blamed_on_the_network`.
