# The start gate: never restart etcd

## The problem

Raft assumes that a disk remembers. With C down, A and B acknowledged 100 writes; B was rolled back,
and B and C were started. etcd lost all 100 and raised no alarm. With all three started together,
it lost them in 9 of 20 runs. Yet two coordinators with sound disks must resume without the third,
and from the inside they look exactly like B and C.

## Options

1. **Start the freshest logs first**, by reading term and index from each write-ahead log. A prototype
   lost nothing in 20 runs, but it has to wait for all three, and so fails the second requirement.
2. **Restart the old members, then compare with a mark kept on storage nodes.** Not built. By the
   time a stale pair can be asked, it has held an election, and its higher term would overwrite the
   one good log.
3. **`--force-new-cluster` on the freshest disk.** This is etcd's own recipe. It keeps only what that
   member knew to be committed.
4. **Read the log off the disk, and load it into a new etcd cluster.** Every value is a frame with a
   checksum and the digest of the one before, so it can be found in the write-ahead log or the
   database without parsing either.

`python -m bench.alternatives.force_new_cluster` kills all three members just after an
acknowledgement, ten times:

| | disks that gave the last acknowledged entry |
| --- | --- |
| `--force-new-cluster` | 1 of 30 |
| frames | 30 of 30 |

We expected the followers to be one entry short. In fact the leader nearly always was too.

We chose 4. It leans on etcd storing values in one piece, and each start rewrites the log since the
last checkpoint. In return the first start, a power cut, a restore and a change of size are one code
path, no etcd folder is opened twice, and the single coordinator's log uses the same reader. Since
entries hold users' text, the frames' marker is escaped inside them.

## Witnesses

The design's sketch was: mark a majority of witnesses, seal them before reading, and don't count a
wiped one. Working it through added three things.

- **A witness can be rolled back too**, and cannot know. So after any restart it is doubted until a
  leader has marked it again, and a doubted one costs one more answer.
- **A late message must not revive it.** A leader marks a restarted witness only after hearing from
  a majority *since* it learned of the restart. Otherwise a sealed-out leader could finish its quorum
  on a witness that has forgotten the seal.
- **Half is enough to write.** With two storage nodes, a majority would stop all appends when one is
  lost. One of two is enough, and reading then takes both, or all the coordinators.

## The case that cannot be won

With three coordinators and three witnesses, take two histories.

1. All lose power at some moment. c1 and s1 are destroyed. The other four start, with sound disks.
2. At that same moment only c3 and s3 lose power. The other four go on, and acknowledge more. Then
   they lose power too, and c2 and s2 are rolled back to that moment. c1 and s1 are slow to start.

Each loses the disks of one coordinator and one storage node, so both are within the promises. In
both, c2, c3, s2 and s3 start with the very same bytes, and hear nothing from the other two. To resume
in the first is to lose acknowledged entries in the second, and the model finds that loss when doubt
of restarted witnesses is left out. No other rule helps. The second history needs only that commits go
on without one coordinator and one witness, which is just what resuming in the first asks for.

So the four wait, with nothing lost. We had written that the way on was a restore. It is simpler: an
empty c1 is the missing evidence. It shows which disk was the lost one, and the rule for "all present"
then opens the gate. The message now says so, and the model checks that this always opens, and that
five witnesses need no such help.

Four witnesses could do without help too, if a mark needed three of them rather than two. That was not
built: marks already stored were made on two, and reading them by the new rule would be unsafe.

## The model

`tests/support/gate_model.py` explores every state, calling the real rules and the real witness. Its
first version recorded every past disk, and did not finish the smallest case in 100 s. The second
took 167,259 states for it. Choosing what is on a disk only when it is read, and checking each
generation as it opens, brought that to 375, and let us reach two new generations, and five
coordinators.

It found no fault in the rules. It does find a lost entry, in six to eight steps, when any one of
four parts is left out: the gate, the seal, the doubt, or the leader's confirmation. It trusts etcd
within a generation, and treats the survey and the seal as one step.

## What the model could not see

It says nothing of timing, and the real processes had a fault there. When three arrived at the gate
within a tenth of a second, two could each see a different majority and form rival generations. That
is safe, but each one's seal closed the other, and a loser waited 15 s before giving up: 2 of 24
runs took 12 and 25 s. A bare majority now waits half a second for the rest, and a member leaves as
soon as a rival serves. The slowest of the next 24 runs took 6 s.

A rehearsal once stopped at the gate with every coordinator present, six entries short of the mark.
It looked like a loss in reading the disks. Its script had killed one coordinator 40 ms before the
other two, and then rolled both of those back. Stopping was right.

## Removing a member can stop etcd's leader

In the outside check, a partition healed just before the cut-off coordinator gave its member up. It removed that
member half a second later, and nothing was committed for 8.6 s. etcd's leader was writing the backlog to a
connection from before the cut. Applying a removal waits for that peer's writer, and Raft's loop waits with it.

The first guess was TCP's back-off, whose seventh try fitted the time to 0.2 s. Bare etcd 3.4.23 says otherwise. With
a follower cut off for good, under writes of 100 kB, the stall ends 11.1 s after the cut whenever the removal comes:
the second that the socket takes to fill, 5 s for the write and 5 s for the close.

| removed, after the cut | 2 s | 4 s | 8 s | 11 s |
| --- | --- | --- | --- | --- |
| longest time without a write, in two runs | 9.1; 9.2 | 7.1; 7.2 | 3.1; 3.1 | 0.1; 0.1 |

| option | verdict |
| --- | --- |
| Wait 11 s at every rejoin | A killed member's kernel resets its connections, so every restart would pay for nothing. Not built |
| Give the member longer before it is given up | Moves the moment at which a heal hurts, and no more. Not built |
| Wait 11 s after giving up a member that lacked a quorum | Chosen. The others go on committing |

Not covered: a machine that loses power under heavy load and rejoins within 11 s. The next retransmission then draws
a reset, so by the arithmetic the stall is about 3 s at most.
