# A large file that nobody reads left the nodes too little room when one was lost

A model tester found it while attacking the fixes. With a cap of 90 kB and one such file of 70 kB, the shares were 50, 20 and 20. Once the first node was lost, files of 25 kB were not read, though 40 kB were free, and no alarm said that the campaign had stalled. e457525 hangs too.

**Cause.** `shares.ideal` makes room for that file in advance, [since a dead node's share cannot be lent](large-file-waits-for-dead-node.md). Splits were judged as if every node were there, and none put the live nodes' room on one of them. The alarm for the absent node hid the one for the stall.

**Fix.**

- While nodes are out of use, each split is also judged by the part within reach, and two more are offered that gather that part on as few nodes as will hold it.
- While there is no work, no node is given more than the largest file leaves of the cap. Whichever is lost then, that file can still be read. This ends the regression for files of five sixths of the cap or more.
- A wanted file of half the cap no longer takes the whole cap to one node: the others keep half of what it leaves.
- A campaign with nothing running could use its own reserve or the common room, but not both for one file. So 25 kB found no room in 39 beside another campaign's long task.
- `why` and the alarm `campaign_stalled` say how much of the cap is out of use, whose it is, and the two commands that free it. That covers the part that nobody remembers after a `restore`.

**Test.** `tests/core/peers/test_shares_of_lost_nodes.py`. The tester's script holds, with its trigger and without, and so do the five earlier ones on large files and on a lowered cap.

**What failed.**

- The others first kept their half for any file of over a third of the cap. Two files of 45% then no longer lay on disk together, and the control of the script for a lowered cap could not set its scene up.
- Where the room is short, each live node was first taken to go without the whole shortfall. After a restore that moved the cap to one node for files of 1 kB. The room is now taken to be spread evenly.
- Lending the unused part of a lost node's share was thought through and not built. A new leader cannot know what that node holds, and a node that is only cut off still enforces the old share.

**Cost.** One round trip to the nodes when work comes to an idle cluster that has such a file. With this fix, those to the last copies and the hand-over of hot files, `bench/schedule.py` gave the same figures as before on all twelve workloads. Of 940 fresh seeds of the trials, run as the fixes came, one failed, for [another bug](copy-on-a-suspect-node-recorded-as-gone.md). [Some waits remain](absent-share-is-not-lent.md).
