# A second process under a cut-off node's name got its share

Found by a model, by reading [the fix for twins](twin-fills-a-second-share.md).

**How it showed.** A twin was known only once both had said hello in turn. While the older was cut off, the twin filled the share a second time.

**Cause.** Any hello from a new address passed for a move.

**Fix.** A node that moves brings its disk, and the hello already says what share that disk remembers. One at a new address that remembers none and holds nothing is refused until the node is declared `destroyed`.
That needs no record, so it holds under any leader. Before a cluster's first campaign no disk holds anything, and nobody is refused.

**Not chosen.**

- To refuse every new address would lock out a cluster whose ports or host names have changed, and `destroyed` gives up the staged files.
- To let the twin in with no share would have its empty disk searched, and outputs called lost that the older still has.

**Limit.** A copy of a node's data folder is the same as a folder that was moved. It is known for a twin only when the original says hello again. Its inodes would tell, but also for each honest move by `rsync`.

**Tests.** The last two of `tests/core/peers/test_roster.py`. The first fails without the fix.

**Cost.** A lost machine that is replaced under its old name at another address needs `node destroyed`. The alarm says so.
