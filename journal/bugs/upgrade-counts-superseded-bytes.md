# After the upgrade, a campaign that was redone under 0.1.0 counted its superseded outputs' bytes

**How it showed.** A model tester found it. 12 outputs of 1 kB were redone under 0.1.0. After the upgrade `status` and `outputs`
said 24 kB, and the manifest 12 kB.

**Cause.** 0.1.0 recorded no size with what it superseded, and nothing made up for that.

**Fix.** The first leader that finds superseded outputs in a catalog sums them from the ledger, and records that it has
(`SupersededCounted`).

**Test.** `tests/formats/test_halfway.py` checks the figure on a cluster that 0.1.0 left. The tester's script now holds, with its
trigger and without.

**Cost.** One reading of each redone campaign's ledger, once for a catalog, during which a `redo` waits. The figure is wrong until
it ends.

**On the way.** Counting only where the sum is zero would miss a campaign that was redone under both releases.
