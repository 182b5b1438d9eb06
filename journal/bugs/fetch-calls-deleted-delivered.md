# A fetch said that deleted outputs had been delivered

Found by a model tester, in plain use. 0.2.0 has it too.

**How it showed.** After `outputs --delete`, or for an intermediate, `--fetch` said "4 delivered to the destination, and dropped from the nodes" of a campaign with no destination.

**Cause.** It counted every output that had left the nodes as `dropped`.

**Fix.** It goes by the manifest's `delivered`. The others are counted as `deleted`, and are said to be. Neither kind stops `--fetch --delete`, as before.

**Tests.** `test_a_deleted_output_is_called_delivered_only_if_it_was`, in `tests/client/test_fetching.py`, failed without the fix. The one after it guards `--fetch --delete`. The script and its control hold.

**Cost.** A program that took `Fetched.dropped` for all that had left the nodes has to add `deleted`.
