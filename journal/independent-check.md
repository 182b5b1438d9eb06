# Checking the promises from outside

## The problem

The simulator and the rehearsals were written with the code, and judge it by its own event logs.
Neither drops a packet or an unsynced write. So a second checker was written from the design and the
manual alone, by a model that had written none of the code and read source only to diagnose a
failure already recorded.

## What counts as evidence

| question | not used | used, and why |
| --- | --- | --- |
| Which file is this copy? | the name in the buffer folder | its bytes. Files carry their number and follow a recipe, so the watcher also knows a good copy from a torn one |
| Did a task run twice, and which run won? | the workers' journals | a nonce that the command draws, logs and mixes into its output |
| When did commits resume? | the time of the election | the longest gap between answers that showed a new commit. It needs no exact time for the fault, and is what a user feels |
| Was a deleted file claimed? | the order of the log | clocks, with 0.1 s of slack, and each request taking effect anywhere between its asking and its answer |

The last is weaker than the rehearsals' check by log position, and is kept because it is different.
Excuses are narrow, and were counted. In one run of storage faults, 221 of 4,289 copies went while
claimed: 45 in a power cut, 51 with a wiped or rolled-back disk, 125 after a write-off. In the lab's runs
with faults of coordinators only, none did.

## One machine or several

Separate machines could not be had at first, so the `lab` was built: a network namespace in which
packets are dropped by the sender's group id, and an ext4 image for each node, shut down without a
flush. It finds the leader and waits for repairs, which a schedule fixed in advance cannot. It looked
like a full substitute, and was not: the worst fault showed only on the real machines, because they
ran another Python. Both are kept.

## What it found

| finding | where | cause | fix |
| --- | --- | --- | --- |
| After a power cut, all three coordinators crashed at every start, with nothing in their logs | separate machines, on the second cut of all three | In Python 3.11.2, which Debian 12 ships, `mmap.find` reads a byte past the map. It shows only if the next page is unmapped. Every earlier run of the lab had used 3.11.7 | Stop the search a byte short. The same disks then resumed, with every commit |
| Files were deleted that a campaign just accepted would read | the test on one machine, once | A new leader that had not yet heard from its storage nodes called the campaign queued | It waits until it knows its nodes |
| Cutting off a follower repeated 17 finished attempts | lab, 72 workers | Their results sat in that follower's relay for 1.8 s, and they were taken for stragglers after 0.7 s. Other runs repeated one or two in the same way | No duplicate until 3.75 s past the usual run time |
| A leader with a full disk answered 500, so a client gave up a second before another led | both | `OSError` left the API's handlers | 503 |
| A worker whose date was two days behind exited | lab | Certificates began one day before `init` | They begin in 1970 |

No run lost or changed a commit, passed the cap, or gave a wrong output.

One cost is left. While one of four storage nodes was out of reach, all commits soon stopped,
until its write-off: 42 to 54 s of silence in six tries. The load's buffer turns over in
seconds, so it soon has only work that waits for that node. The cause was not pursued further.

## Mistakes of the check itself

- The first schedule on separate machines let each round its own start time. Some started 10 s late,
  two coordinators were down at once, and the judge reported gaps of 8.4 and 6.8 s. All are now given
  the time.
- The lab put a saved disk back with `cp`, and then cut the power. The coordinators rightly refused
  their empty files. It now syncs.
- After a double loss it looked at one campaign, which had lost nothing. It now looks at all.

## A disagreement, left strict

A queued campaign has no claims yet, though the design's words are "every accepted campaign". The
judge keeps to those words. Its load always fits, so that costs nothing, and it is how the second
finding was made.
