# The site's disk: a claimed file was released, and a stub passed for its file

Neither bug was in a release. Both were shown on real processes, with a folder of stubs as the HSM.

**A claimed file was released.** A node tried a failed `release_command` again and again, and no barrier waited for that. A new campaign claimed the file, which was still online, and got a second pin.
The old release then succeeded under the running task. The task did not commit, but the file had to be recalled again, against the first promise.
The cure is [one releaser](../site-buffer.md#who-releases-it), which asks the leader before each try. Test: `test_a_release_that_failed_is_not_made_good_under_a_new_claim`.

**A stub passed for its file.** The site could evict a file between the gateway's poll and the node's sum. With no checksum in the inventory, the node took the sum of the stub as the truth.
Where a stub reads as zeros, a task could then have read zeros that matched that sum. Lustre would have recalled the file in place of that. The node's look before each task caught the stub only if it was a stub still.
The node now looks for a stub after such a sum. Test: `test_a_stub_is_not_pinned_though_the_inventory_has_no_checksum`.
