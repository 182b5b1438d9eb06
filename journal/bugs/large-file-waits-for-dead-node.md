# After the loss of any node, a file of most of the cap was never staged

A model tester found it on real processes, as a regression of
[the fix for an unclaimed large file](unclaimed-large-file-ends-redundancy.md). With one of three nodes written off,
a campaign on files of 70% of the cap committed nothing.

**Cause.** The split stayed even until such a file was claimed. By then the lost node's third could not be lent.

**Fix.** All nodes but one have at most what the inventory's largest file leaves of the cap: here 30% each, and 40% for
the third. They keep more than half their even share, so an unclaimed file still cannot put the whole cap on one node.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_a_file_of_most_of_the_cap_can_be_staged_after_the_loss_of_a_lesser_node`.
It fails without the fix. The tester's script now holds, with its trigger and without, and so does the earlier one.

**Cost.** A somewhat uneven split while the inventory has such a file. If the one node is lost, that file waits for its
return or for `node destroyed`, as at e457525. So does a file of five sixths of the cap or more, on three nodes, after
the loss of any of them: at e457525 it did not, at the price of all other campaigns when the one node was lost.
[A later fix](unread-large-file-stops-campaign.md) ends both waits for a node that is lost while there is no work.
