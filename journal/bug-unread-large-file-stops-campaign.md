# A large file that nobody reads leaves the nodes too little room when one is lost

**Open.** A model tester found it while attacking the fixes, too late for one to be tried. With a cap of 90 kB and one such file of 70 kB, the shares are 50, 20 and 20. Once the first node is lost, files of 25 kB are not read, though 40 kB are free. e457525 hangs too.

**Cause.** `shares.ideal` makes room for that file in advance, [since a dead node's share cannot be lent](bug-large-file-waits-for-dead-node.md), and no split is offered that puts the live nodes' room on one of them.
