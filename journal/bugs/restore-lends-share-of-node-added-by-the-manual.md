# After a restore the buffer passed its cap if only the operator's cluster.toml named the absent node

Found by a model tester, on real processes, in the third round of bugs in this mechanism.

**How it showed.** 46 kB under a cap of 40 kB. The node had been added since the backup, as the manual says, so the
coordinators' `cluster.toml` never named it.

**Cause.** To know what absent nodes may hold, a restored leader needs three facts: the others' shares, the total that they
were parts of, and who the nodes are. Earlier fixes had the nodes remember the first, and guessed the other two from the
backup and from `cluster.toml`. Each wrong guess was a bug: this one, [the lowered cap](restore-with-lower-cap-passes-it.md) and
[the node that could not be destroyed](restore-cannot-destroy-added-node.md).

**Fix.** One invariant, in `shares.sharing`: every share comes with a total and a list of names, the remembered shares never add
up to more than that total, and no other node has one. A node saves all three before it confirms. After a restore the unheard nodes
may hold the total less what has been told, and every name that the catalog lacks is entered as a node that is written off. So the
catalog is the only list of nodes, and the special cases for `cluster.toml` in the views are gone.

**What was considered.** Waiting until the told shares make the cap, with no list at all, never ends where the nodes' buffers
add up to less than the cap, or where one has a new disk. The names do not fit the one sector that a full disk lets a node rewrite, so they
have a file of their own.

**Test.** `tests/core/recall/test_sharing_restored.py`, which failed without the fix, and `tests/storage/test_last_share.py`.

**Rerun.** The script holds, with its trigger and without. So do those of the earlier rounds.

**Cost.** A file on each node, two stored fields, and the list of names in each order that sets a share. A node that was added since the backup
shows as written off until it connects.

**What remains.** The leader knows only what some node that it hears remembers. A node that joined while all of those were
down is not waited for, and a disk that was rolled back tells an old share. Neither was tried.
