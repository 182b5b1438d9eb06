# A node that had got `ROLE.token` and not `ROLE.earlier` showed a token that no server knew

Found by a model tester, on real processes.

**How it showed.** A copy broke off between the two files, and every attempt on that worker failed.

**Cause.** A new token alone looked like a renewal with no overlap.

**Fix.** A token that is made with an overlap ends with the time from which it is due. Until then a running process goes on with the one that it has.
One file for both would [break `curl` and Prometheus](../rotation.md). To demand both files always would ignore a lone new token after a leak.

**Test.** `test_a_token_that_is_copied_alone_is_not_shown_before_its_time` in `tests/net/test_renewal.py`. The script holds, with its trigger and without.

**Cost.** Such tokens are 14 characters longer. A process that *starts* between the two files has no other token, and is refused until the copy is finished or the servers have theirs.
