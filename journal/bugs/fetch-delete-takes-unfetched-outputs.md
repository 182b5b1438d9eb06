# `outputs --fetch --delete` deleted delivered outputs that it could not fetch

Fixed, at a cost that is **open**: see the end. Found by a model. It breaks S12, and loses data if the destination's files are gone too. 0.4.0 has it.

**How it showed.** Two nodes were away past their grace when the command began, and back before it ended. The destination had been purged. The command called 4 of 100 outputs "dropped from the nodes", and then deleted all 100.

**Cause.** The manifest says `delivered` of an output that has reached its destination and that no node in reach has. The fetch counted that with `dropped` and `deleted`, which do not stop a delete since nothing of them is left to take.
But only those two are final. A delete after a fetch does not look at the destination either.

**Fix.** Such an output is a failure of the fetch, like one that is `out_of_reach`, so nothing is deleted. `Fetched.dropped` no longer counts it. A map's `results(partial=True)` had passed over it by the same count, and now raises.

**Test.** `tests/client/test_fetching.py`, `test_a_delivered_output_whose_nodes_are_away_stops_the_delete`.

**Cost.** If both of an output's nodes are gone for good, `--fetch --delete` deletes nothing, as with a lost output. A plain `--delete` afterwards does it, once the files are seen at the destination.
Looking for the unfetched ones at the destination would have kept the one command, but the manual promises that all are fetched first.

## Open: outputs that are gone for good stop the delete too

Another model found that after a restore which has forgotten a delete. Those outputs are `delivered` for good, so `--fetch --delete` never deletes the others, with every node up. A plain `--delete` does.

**Tried, and undone.** The manifest got a column with the verdict that all nodes had been searched, and such an output counted as dropped again. That script held. But the verdict is not final.
In a third model's script two nodes came up once with their disks unmounted, and had them back during the fetch. Two outputs were deleted that were neither fetched nor at the destination. A refused delete is the lesser harm.

Holding the delete to the dry run's count would cure that script, but one output that leaves meanwhile hides one that returns. An exact cure needs a delete that names the outputs which it may take.

The script `fetch-delete-never-deletes-after-restore` in `tests/open_bugs` is expected to fail.
