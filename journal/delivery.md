# Delivery: from the leader's coroutines into the core

## The problem

Delivery was 285 lines of coroutines beside the core. It decided to drop outputs, which is the one
delete that no tape can undo, and no seeded trial could reach it. Using it on a real cluster showed:

- A `redo` of 655 delivered outputs with `path = "{task}/{file}"` left 655 bad files, which kept out
  all 655 fixes, while `status` said `done`.
- A wrong destination could be neither changed nor dropped. `wait` printed "46 of 46, done" for ten
  minutes with no cause.
- Two killed uploads left 233 MB of parts in MinIO. An `http://` endpoint gave "builder error".
  `rclone serve s3` never took a delivery, and AWS would have needed the right to list the bucket.

The first two have one root: "done" was a fact about tasks, and what was owed to the destination was
worked out by the client as `committed - lost - delivered`. That goes negative after a redo, since
`delivered` counts superseded outputs, so `wait` could also end early. Now one mask says what is owed
(committed, and neither delivered nor dropped), the core counts it, and the state follows from it.

## How a pure core learns file names

The catalog has no file names or checksums: at 60 million tasks they are in the ledger. Options:

| option | why, or why not |
| --- | --- |
| Nodes keep each output's file list | changes their stored format, and outputs of format 1 would have none |
| The shell fills in each order on its way out | an order would wait for a ledger read, behind which the node's deletes and barriers queue |
| `Ready.lookups`, answered like a job | chosen. New commits need no lookup, since the record has their files. Only a sweep or a redo reads the ledger |

Paths are now rendered on the nodes, which keeps `pathlib` out of the core and the work off the leader.

Rounds are gone too. Before, every node's share of 20,000 outputs had to end before any got more, so
one slow node set the pace. Now each output waits in both holders' queues, and whichever is idle
takes it. A node with an outage is given at most one order's worth, so it cannot fill the window.

## Replacing bad files

Replacing by default was considered. It breaks "nothing at a destination is overwritten", on which
people rely who have other readers there, so the owner says so, once, and `redo` asks beforehand.
What is replaced is decided by content, on the node: a file goes only if its SHA-256 is that of the
superseded output. The `DELIVERED` flag would be the wrong test, since a delivery can land without
ever being recorded. Three races were found by reasoning, before any trial:

- Delete and then write is wrong when both holders try: the slower can delete the faster's good file
  after the output has been dropped. So the same path is replaced by one rename or one PUT.
- An order for the bad output may still be at work. A redo's orders wait for it, and a node gives an
  order up when the connection that brought it ends.
- With `path = "{file}"`, two tasks that write the same `README` were both delivered by one copy. It
  stays while either output stands.

## S3: botocore in place of obstore

obstore neither tells an upload's id nor lists or aborts uploads, so with it the only cure for the
leak was to ask for a lifecycle rule. One PUT a file would leak nothing, but ends at 5 GB. botocore
has the calls, typed errors with the server's words, and reads back in one streamed GET, which is
all that rclone needed. `gs://` and `az://` stay on obstore, behind the same seven calls.

Aborting by key at a restart would kill the other holder's live upload of the same file. So a node
notes the upload's id on its own disk and aborts just that, and aborts by key only once the object
exists. The same note clears drafts from folders, which leaked too whenever the other holder made
the second try.

## Speed with large outputs

The aim was 1 GB/s each for `outputs --fetch` and for delivery. A core of this machine hashed about
1.05 GB/s while busy, so the plan was to hash each byte once and to keep several streams going.

`bench/outputs.py --gb 6 --file-mb 500 --tls`, on `/dev/shm` of a quiet 32-core VM, three runs of
25bf687 and of 3927b39 in turns. The last three rows are 3927b39 with one change taken out.

| GB/s | fetch | delivery to a folder |
| --- | --- | --- |
| 25bf687 | 0.22 to 0.26 | 0.79 to 1.08 |
| 3927b39 | 2.16 to 2.61 | 3.25 to 3.52 |
| without the fetch in one thread | 0.65 to 0.73 | |
| with one order a node, not four | | 1.51 to 1.91 |
| with each byte hashed twice | | 2.50 to 2.60 |

The first two of those three were taken out in the same run, since neither is on the other's path.

- **Fetch.** The new transport alone gave 0.7 GB/s, and I had expected it to do the whole job. Each
  4 MB was still a fresh allocation that went from a thread to the loop and on to another thread.
  Now one thread receives, hashes and writes a whole output through one buffer: 3.5 times as fast.
- **Orders.** An order ended at 1 GB, so with outputs of 2 GB each node had one stream, however many
  threads it had. And every other node waited for the whole first order, which makes the folder. Now
  the first order is empty, orders end at 64 MB, and a node has four. The empty first order was not
  measured alone.
- **Hashing.** 25bf687 hashed each byte four times. A folder's draft is now written unchecked and read
  back before it gets its name, which checks the node's copy and the write in one pass.

**Missed.** Delivery to MinIO on the same machine made 0.86 to 0.93 GB/s. An object has no draft to
read, so each byte is hashed on the way out and again on the way back, in parts of 8 MiB, two at a
time. It was not profiled, and larger parts were not tried. One 2 GB output alone is fetched at 0.39
to 0.42 GB/s and delivered at 0.67 to 0.72, since one thread does everything for it in turn.

While reading the fetch for speed I found that it never flushed. With `--fetch --delete`, a power cut
could have taken the only copies. It now ends with one `syncfs`, which on `/dev/shm` costs nothing,
so these figures say nothing of a real disk.
