# When a staged copy may be deleted

A review of `25bf687` found two ways to lose good copies of claimed files, and 20,000 trial seeds had found neither.

- **An outage emptied the buffer.** All storage nodes were away for 61 s, so all were written off, and on their return
  every copy was deleted: 28 of 28 in virtual time, and 40 of 40 on a real cluster. At Helix that is 400 TB.
- **A spare stayed condemned.** A copy on an absent node was marked because another existed. The other was then lost, and
  the delete was sent anyway when the node came back.

Both are one mistake: a decision was made at one time and carried out at another.

## One verdict, at the moment of sending

| option | verdict |
| --- | --- |
| On losing a copy, look for a condemned twin and pardon it | Not built. It covers one of the ways in which the facts change. A new claim, a silence and a corrected entry would each need their own |
| Delete no spare until its file is released | Not built. A returned node could hold a whole share of spares for as long as a campaign stalls |
| Marking a copy only queues it. One function gives the verdict when the delete can be sent | Chosen |

Nothing is sent to a node that is out of reach, since a delete that waits in a socket is an old decision too. A hello
queues every unanswered delete again, so each is judged again. That cured a case which nobody had reported: a release
whose delete was lost used to be sent again although a new campaign had claimed the file. A test asserted that it was.

Three planted bugs, such as releasing a file at its first commit, stopped being caught. The verdict had made them
harmless, so they now disable it too.

What remains is the time from the verdict to the unlink. If the other copy is lost within it, the file is read again.

## Write-offs

The first design never used a written-off node's copies, because a plan made without them might have no room for them.
That is true only of files which tasks read together, and only sometimes. The means to handle it existed, for disks that
are rolled back: use the copies, plan again, and delete them only if no order fits. A write-off now feeds that path.

Our first thought was to rely on the log's list of the copies on hand. But that list is not kept above 20,000 copies, and
Helix has 200,000. So the node keeps the floor of its last write-off.

While most nodes are away, none is written off. The first version left draining nodes out of the count, and a test
showed the flaw: with one of four draining and two away, it saw two of three away. Only a draining node that is also
away is left out. A site that really has lost most of its nodes would now wait for ever, so `node write-off` was added.

## Why the trials missed it

The checker accepted the delete of any copy that had ever had a rival, and of any on a node that had ever been written
off. It now keeps, for each leader, the copies that the leader has been told are whole, and accepts a spare's delete only
if another of those is within reach at that step.

That alone found nothing: with the old rule planted, 150 seeds of restarts, cuts, rot and lost links all passed. The bug
needs four faults in one order. A fault that plays that order on two random nodes catches it. It also showed a gap in
the checker, in 4 of 900 seeds: a leader may read a file again while its only copy is a spare on an absent node.

The trials also had their own rule for what waits for the log, which the coordinator had since dropped. There is now one
`Outbox` for both.
