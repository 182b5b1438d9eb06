# With `drop`, outputs went to a folder on one node's own disk

A model tester found it on real processes. 29 of 64 went there before the alarm.

**Cause.** The node that made the folder also found its mark, so its own deliveries and manifests succeeded.

**Fix.** A new mark counts only once a second node has seen it: one on another host, if the cluster has such a node that is not written off.

**What was weighed, and wrong guesses.** To ask for another rack would have barred the rescue of outputs to a new folder while one of two racks is lost.

**Test.** `tests/core/outputs/test_order_runner.py`.

**Cost.** One more order when a folder is first used. That waits while no second node is in reach.
