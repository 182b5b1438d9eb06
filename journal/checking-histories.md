# Checking a history by cause

## The problem

The referee compares the clocks of different processes and allows them 50 ms. A commit takes a few
milliseconds to become durable, so the race that matters most, a delete that overtakes its commit,
is far too narrow for it to see. It also takes commits from the final catalog, so a commit that was
acknowledged, lost, and made again by another attempt looks like one commit.

## Options

**Tighter clocks.** On one machine all processes share a clock, so the allowance could be zero. But
the catalog's time for a commit is when the leader proposed it, and an early delete comes after
that too. It would also not carry over to separate machines. Not built.

**Vector clocks on every message.** General, but it adds to each of 20,000 messages a second for the
sake of a test. Not built.

**The log's own order.** Every commit, and every start and end of a campaign's claims, already has a
position in the catalog's log. The one thing missing was the position of a delete, so the leader's
shell now stamps each with the last position that is durable as it sends it, and the storage node
logs that beside the unlink. It costs one integer for a batch of deletes. This was chosen. Its
weakness is that it trusts the leader about what is durable; a leader that is wrong about that is
caught by the other half, which holds every verdict that a worker logged against a catalog read from
the coordinators' disks after they have all been killed.

## Does it catch anything?

Bugs are planted in the running nodes from the tests (`tests/rehearsal/planted/`). On a scenario of
600 files:

| planted bug | the history checker | the referee |
| --- | --- | --- |
| deletes leave before their commits are durable | 644 deletes before their commits | no violation |
| no fencing, and the leader paused for 7 s | 179 acknowledged commits missing, each task with two winners; 283 early deletes | the same 283 early deletes |
| no gate; a lagging and a wiped coordinator start first | acknowledged commits missing | not recorded |

One check came free. Before the scheduler existed, the first rehearsals ran with the per-campaign
window, which breaks promise 1 by design. The checker and the referee each counted 311 early deletes.

## The bytes on disk

A walk of the buffer folders is not a snapshot: it can count a file that is about to go and the one
that takes its place. So the folders are walked twice, and a file counts only if both walks find it.
That gives a figure which the disks really held at one instant, so it raises no false alarm even in
runs that reach 100% of the cap. The price is that a very short excess can be missed.

## What random faults found

The first seeds that failed, and whose fault each was:

| symptom | cause |
| --- | --- |
| 264 attempts ran while their campaign was not active | **The leader.** It dispatched on a record that was not yet durable, and was stopped 18 ms later. Dispatch now waits for that record |
| a task committed without its input on disk | The trace. A node died before it answered a transfer, came back wiped, and was sent the same copy again; the trace had ended the copy's stay at the wipe |
| the same, in three seeds | The fault. A rolled-back storage disk brings deleted copies back, the leader adopts them, and tasks rightly use them. A trace gives each read one removal and cannot show this. Stretching the stay over the gap would have put a file in the trace that was not on the disk, so random rollbacks now leave such files out, and the full fault is scripted (`resurrect`) and judged by the history checker |
| a run never ended, though all was done | The rehearsal. It waited for a status dated after the last fault, and an idle leader's status kept the time of its last step |
| all three coordinators waited for good, in a scripted test | The test. It rolled back two disks of three, and the last six entries were on those two alone. The gate was right. The test had passed whenever the third happened to be level |
| "copy never removed", in seed 7 on `94529e1` | The judge. A copy was found torn, removed and sent again in one life of its node, and a rollback then erased it. The first removal hid the loss. Read again, the same logs differ in that one row of 21,715; the seed was not played again. A review found that a copy which an old disk brings back for good could pass as removed, so that is now flagged too. One that comes back and goes again is still judged by its first removal |
