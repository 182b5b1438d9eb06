# A node refused a copy for which the leader had set room aside

**Found** by one of 2,300 fresh seeds of the trials: `bench/trials.py 1 --changing --first 93200070` broke "space credited twice". It has not been shown on real processes.
The node enforces its own share, so the cap held, and a refusal costs a second read.

**Cause.** The leader chose a split that lowered a node's share, and told the node. A second later it chose the old split again, before the node had answered. It still took the old share for
the one in force, and ordered a read into it. The node had the lower one. The judge was right, and [the editions of shares](restore-believes-rolled-back-share.md), which were suspected, have no part in it.

**Fix.** A lower share counts from when it is sent, and a higher one, as before, from when it is confirmed. That was already so for the shares of an idle cluster.

**Tests.** The seed in `tests/trials/test_trials.py`, and `test_a_share_that_was_lowered_is_not_used_again_until_the_node_has_confirmed_its_return`. Both failed without the fix.

**Cost.** Such a node's room comes back up to two round trips later.
