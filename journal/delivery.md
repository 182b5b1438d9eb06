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
all that rclone needed. `az://` stays on obstore, behind the same seven calls: Azure drops unfinished
blocks by itself.

Google keeps and bills them for ever, so `gs://` had the same leak. One PUT a file would avoid it, but
cannot be given up half-way when its order lapses. Google's own client would be a third set of calls.
Its XML API is S3's, so `gs://` now uses the S3 code, with a bearer token from google-auth and another
header for "only if absent". It has met only our stand-in. ([Later](bugs/late-upload-overwrites.md) it went to one PUT a file after all.)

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

Delivery to MinIO on the same machine then made 0.86 to 0.93 GB/s. One 2 GB output alone was fetched at 0.39
to 0.42 GB/s and delivered at 0.67 to 0.72, since one thread did everything for it in turn.

While reading the fetch for speed I found that it never flushed. With `--fetch --delete`, a power cut
could have taken the only copies. It now ends with one `syncfs`, which on `/dev/shm` costs nothing,
so these figures say nothing of a real disk.

## One output alone

An output has one SHA-256, which a core of the quiet VM computes at 1.39 GB/s. That is the roofline. Ranges from both
copies cannot raise it, and were not built. Keeping the hash's inner state at intervals would let cores share the check, but
that is cryptography of our own, and a new stored format. So each stage gets a thread (`lane.py`).

**Delivery to a folder** writes, syncs and reads back 16 MiB at a time, and hashes behind that: from 0.69 to 0.73 GB/s to 1.31
to 1.41 for 2 GB, which is the roofline. Twelve outputs at once went from 3.3 to 4.4.

**Fetch** took three tries. Seconds for 3 GB with the command's start, three runs each in turns, on the quiet VM:

| | one output | twelve |
| --- | --- | --- |
| one thread for each output | 6.3 to 7.8 | 1.6 to 1.7 |
| receiving, hashing and writing apart, pieces of 1 MiB | 3.4 to 4.6 | 3.5 to 3.6 |
| the same into large pages | 3.7 to 5.0 | 3.5 to 3.8 |
| pieces of 4 MiB into large pages | 4.7 to 5.3 | 2.2 to 2.4 |
| **pieces of 4 MiB** | 3.8 to 4.3 | 1.5 to 1.6 |

I had timed only the case that I was mending, and the first version halved the rate for many outputs: 36 threads handed the
interpreter over for each MiB. I blamed the copy of each piece, but a ring of buffers with no copy was as slow. Large pages, which help
a worker's small processes, cost time here. The table's lanes were eight pieces deep; they are now three, to bound the memory.

**Missed:** one output is fetched at 0.7 to 0.8 GB/s. The hash takes 2.2 of those 4 seconds, and the command's start about 0.6. One writer into
fresh memory made 1.1 GB/s on another such VM, so that is the likely rest.

## S3 again

Each node made about 0.45 GB/s, with one file or with four. So the limit was in the node's process, and not in MinIO.

| change | effect |
| --- | --- |
| 12 parts at once for each destination, hashing beside, and a comparison in place of the second hash | 0.55 to 0.68 GB/s became 0.65 to 0.75, for 4 GB on the quiet VM. Not measured apart |
| parts of 32 MiB | 0.70 to 0.96, one run each. Not kept: it is four times the memory, and gains little after the next |
| a part goes out in one call, and not in blocks of 128 KiB | one node took 1.8 to 1.9 s a GB for 2.5 to 2.7, on an 8-core VM |

The comparison is as good as a hash, because what was sent had been hashed. One object alone cannot reach 1 GB/s: it must be hashed
before it is completed, and read back after.
