# After a restore, a node that was added since the backup could not be declared destroyed

Found by a model tester, on real processes. `node destroyed` said that no such node had joined, `status` did not name it,
and a quarter of the cap stayed unused for good.

**Cause.** The leader waited for the names in `cluster.toml`, and the command and the views knew only the catalog's.

**Fix.** Each name that is waited for is entered in the catalog. [The added
node](restore-lends-share-of-node-added-by-the-manual.md) has the design, the test and the cost.

**Rerun.** The script holds, with its trigger and without.
