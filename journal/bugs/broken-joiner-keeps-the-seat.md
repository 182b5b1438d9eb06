# A coordinator that could not finish joining kept a healthy one out for ever

Found by a model tester.

**How it showed.** c5's etcd was behind a firewall. c4, restarted, waited for it without end.

**Cause.** The minute of patience began anew with each of the holder's tries.

**Fix.** It begins anew only during the first try that is seen, only while the holder is a learner, and for five minutes
at most. That also frees a seat that a late message took for one that has joined.

**What was tried.** A joiner that fails cannot just free the seat: its old member is gone, and a second removal would
shrink etcd's quorum below a majority of all.

**Tests.** `tests/consensus/test_membership_sick.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** The healthy one waits for a minute, and commits for a new generation.
