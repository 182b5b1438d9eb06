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
