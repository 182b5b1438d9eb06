# After a restore a retired node let shares shrink, but never grow

A model tester found it on real processes. Two thirds of the cap went unused, and a campaign of large files committed
nothing.

Another tester found [the same bug](restore-with-retired-node-freezes-shares.md). The cause, the fix, the tests and
the cost are given there.

**Rerun.** This script holds, with its trigger and without: the campaign ends in 2 s.
