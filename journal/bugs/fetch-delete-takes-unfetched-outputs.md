# `outputs --fetch --delete` deleted delivered outputs that it could not fetch

Found by a model. It breaks S12, and loses data if the destination's files are gone too. 0.4.0 has it.

**How it showed.** Two nodes were away past their grace when the command began, and back before it ended. The destination had been purged. The command called 4 of 100 outputs "dropped from the nodes", and then deleted all 100.

**Cause.** The manifest says `delivered` of an output that has reached its destination and that no node in reach has. The fetch counted that with `dropped` and `deleted`, which do not stop a delete since nothing of them is left to take.
But only those two are final. A delete after a fetch does not look at the destination either.

**Fix.** Such an output is a failure of the fetch, like one that is `out_of_reach`, so nothing is deleted. `Fetched.dropped` no longer counts it. A map's `results(partial=True)` had passed over it by the same count, and now raises.

**The fix made a bug,** which another model found. After a restore that had forgotten a delete, those outputs were `delivered` for good, and `--fetch --delete` never deleted the others, with every node up.
The manifest did not say whether a copy could still come back. It now has the column `gone`, and an output for which all nodes have been searched counts as dropped, as before.

**Test.** `tests/client/test_fetching.py`, `test_a_delivered_output_that_no_node_shows_stops_the_delete_unless_it_is_gone`.

**Cost.** `--fetch --delete` deletes nothing until such nodes are back or declared destroyed. A plain `--delete` does not wait for that, once the files are seen at the destination.
Looking for the unfetched ones at the destination would have kept the one command, but the manual promises that all are fetched first.
