# A destination got nothing after its hung mount was replaced

A model tester of the fixes found it, with a script of this name. It came from [the bound on a node's orders](hung-destination-ends-storage-nodes.md).

**Cause.** The turns went by the mount point's name, and threads in the old mount kept all eight.

**Fix.** They go by the mount's id too. A folder that is reached through a link still counts under the link's own file system. Writing stuck turns off after a time was the other idea, and would leak threads again, only more slowly.

**Test.** `tests/storage/destinations/test_turns.py`.
