# What a barrier waits for

## The problem

A storage node answers a barrier once every removal that was ordered before it has ended. Promise 1 rests on that.
Each barrier was a task that waited on a future for each removal under way, since we took barriers to be rare: one
for a submission, one for a new share.

But the leader also sends one for each visit whose reads went unanswered. With 1,000 workers on three storage nodes,
one node fell behind, and its barriers, which we did not count, met 17,000 removals. It stood at 100% of a core and grew to 3.6 GB.
A restart did not help, since the leader sends every unanswered barrier again, and each new connection put off the
write-off. 21,519 unclaimed files were still there when the run was stopped, 2.7 minutes after the last commit, and the node
was removing them only slowly, so promise 4 was at risk. The same row had passed on an earlier revision. No fault was injected.

## Options

| option | verdict |
| --- | --- |
| The leader merges its barriers | Fewer, but a node would still hang under an older leader. Not built |
| Each waits for the one before, and for the removals since | Linear, but still a task for each barrier and a future for each removal. Not built |
| Number the removals, and keep the barriers in a queue with the count that each saw | Chosen. No tasks and no futures, and the order comes with the queue |

For 1,000 barriers behind 500 removals, the old way took 106 MB. The test now allows 4. The row with three nodes then
finished, but no node fell behind in that run, so the evidence is the test.

The leader still looks at every open barrier in each step. That is linear, and was left.
