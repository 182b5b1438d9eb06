# What promise 1 means

> A staged file is deleted only after every task, in every campaign, that reads it has committed.

## The problem

Beside a hard cap, the sentence has a cost. If `calib` loses its pool for thirty days, each file that
it shares with `reco` stays, the buffer fills, and `reco` stops too. PostgreSQL's shared scans and
every cache avoid this by evicting. So "every task that reads it" had to be pinned down before
anything was built, since the catalog, the scheduler and the operators' verbs all follow from it.

## The readings

| reading | what it allows | what it costs |
| --- | --- | --- |
| A. Tasks that are running or ready | Evict for a stalled campaign, and read again later | The promise says almost nothing. The model of today's practice in the starting design works so, and reads each file 1.2 to 1.8 times: 86.4 days on `helix`, with 70 to spend. |
| B. Tasks inside each campaign's window | A slow campaign silently drops out of the shared sweep | Whether a file is protected depends on scheduler state that no user can see or check. |
| C. Every unfinished task of every accepted campaign | Nothing, unless an owner says so | No eviction, so gridlock must be prevented at admission. A stalled campaign delays those that share its inputs. |

The figure for A is from the starting design's throw-away model. We did not build B: it fails on
checkability, not on speed. Our own measurements of the window baseline are in docs/operating/simulation.md.

## The choice

C. It is the only reading that an outsider can check from the declared tasks and the commits alone,
which is just what the referee does. What A and B would give for free is offered as recorded
decisions instead: `suspend`, `cancel`, `abandon`, `defer`, and `may_step_aside`.

Three edges had to be settled on the way.

**When does it start?** Not when the record is written: a delete sent a moment before may still be on
its way. A campaign's claims take effect in the core at once, but it is *settled*, acknowledged and
dispatched only after every storage node that could still delete one of its files has answered a
barrier or been written off ([absent-nodes.md](absent-nodes.md)). The span that the catalog reports
starts there.

**A queued campaign has no claims.** If it had, a late campaign with several inputs a task could trap
a buffer that has no room for its missing halves. `submit` says so when that is the outcome. The first
draft answered as soon as the campaign was in the log, which is always "queued" for the instant before
the plan is made. It was then made to wait in one passing state after another: while a plan is made,
while a node or the library is unheard, while reads have stopped for a drain. The outside check still got a
"queued" for a campaign that ran five seconds later. Its load, replayed in virtual time with failovers,
did the same on 1 seed of 96, and showed a state that we had not listed: the drain had stalled, because the
buffer held only halves of a running campaign's tasks, and reads had resumed to complete them. So the list
was the mistake. The answer now waits out `storage_grace_s` unless a plan has shown that even an empty
buffer would not do. Always waiting would be simpler still, but costs a minute for each campaign that is
meant to queue behind another.

**A read that was given up may still arrive.** The outside check paused a storage node for 35 s with 61 files in
its sockets. Their deliveries had timed out, so the leader had them down for deletion. The node woke, staged all 61,
and obeyed. Four were claimed and had no other copy. They were read again, so only time was lost, but the promise
says "deleted". The trials had excused just this, as a delete decided before the leader knew the copy to be whole.

| option | verdict |
| --- | --- |
| Name it as an exception | The copy is good and wanted. No |
| Keep such a copy if a hello lists it | Leaves a shorter pause, in which the delete races the write on the live connection. Not built |
| Refuse a body whose sender has hung up | The hang-up may be behind the body in the socket. Not built |
| The delete says "unless whole", and the node decides | Chosen. The node alone knows. The guard already kept room for a lost copy |

A review found that a small copy lies whole on the disk a moment before the node calls it staged, so those that are
being written are kept too. An older node ignores the condition, which is why storage nodes are upgraded first.
The excuse is gone from the trials. Their library never called a whole read failed, so one test now makes it do so.

**A copy that was missing may return.** Seed 9007700, one of 20,000 fresh trials, wiped a node. The leader ordered the
missing copy's delete, to square its books. The node died before it answered, and came back with its old disk and the
copy, which was still claimed. The delete was sent again. This is the case above from the other side, so such a delete
now says "unless whole" too.

**A held task keeps its claims.** Running out of retries is not a decision by the owner, so it frees
nothing. The owner can ask up front for `out_of_retries = "defer"`.
