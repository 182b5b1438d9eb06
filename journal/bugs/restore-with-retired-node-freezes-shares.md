# After a restore no share could grow again if a node had ever been retired

Found by a model tester.

**How it showed.** A campaign with a file larger than an even share was accepted, and never committed.

**Cause.** [The fix for the cap after a restore](restore-exceeds-the-cap.md) let no share grow until every node of
the catalog had told its last one. A retired node never does.

**Fix.** The catalog adds up the last shares that are told. The nodes that have been heard may lend that sum among
themselves, and the rest of the cap is kept for the others. Once the sum makes the cap, or every node of the catalog and
of `cluster.toml` has told, a record ends the matter.

**What was tried.** Taking the backup's word that a node is drained would miss a drain that was undone since.

**Tests.** `tests/core/peers/test_shares_restored.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** One stored field and one record.
