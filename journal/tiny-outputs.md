# Tiny files: batches, and rows in the order of their attempts

## The problem

A rehearsal of Helix stores 58 million output copies of tens of bytes, thousands a second. A file each
is 58 million inodes and 240 GB. And the fetch and the store count against a task of 0.3 s.

The machine was shared with other work, so each comparison gives its load average.

## Transport

3,000 tasks a second offered to two nodes, each task staged, fetched, and stored on both:

| | load | tasks/s | fetch and store, median |
| --- | --- | --- | --- |
| an HTTP request for each transfer, a file and fsyncs for each output (`bench/alternatives/storage_over_http.py small`) | 40 to 70 | 437 | 29 s of queueing |
| batches on one WebSocket, rows with a shared fsync (`bench/bytes.py small`) | 40 to 70 | 2,993 | 16 ms |
| the same, on a quiet machine | 4 | 2,999 | 1.9 ms |

These runs came before the change described last. The first two rows differ in layout as well as transport. Nothing waits on a timer to fill a batch:
a frame is what one turn of the loop produced, and a commit is what arrived during the last fsync.

## Layout

`bench/alternatives/storage_layouts.py`: batches of 20, into a database that holds a million already.

| | outputs/s, two runs | bytes written for each | bytes kept |
| --- | --- | --- | --- |
| a file each (in an empty folder) | 756, 1,086 | 4,300 to 4,600 | 4,096 |
| SQLite, keyed by campaign and task | 6,389, 16,185 | 12,517 | 103 |
| SQLite, keyed by attempt, pages of 4 KB | 20,663 | 4,580 | 95 |
| SQLite, keyed by attempt, pages of 1 KB (chosen) | 31,805 | 2,503 | 107 |

The rates are noisy; the bytes are not. The first protocol listed a node's outputs by range of tasks,
which wants the second layout. But tasks commit in the order of the tape, so each insert dirties a
page of its own. Attempt ids rise, so listings now go by attempt.

The guess was that this would make inserts nearly free, like appends. It did not: attempts finish out
of order among the few thousand that run, and each still dirtied about a page. Smaller pages halved that.

## Making a staged file was the surprise

Small copies were first written on the event loop, since a file takes 20 µs in memory. A profile of a
loaded node put a third of its samples in `open` for creating them, more than in anything else. On this
machine's ext4, a file's whole life costs 350 µs of CPU. With the disk busy, a fetch and a store took
5 s at p99.

Reusing emptied files by renaming them cut the CPU to 152 µs, and the wall time hardly at all (397 to
384 µs), so it was dropped. Packing copies into one file would hide the bytes on disk from anyone
checking the cap. Creating and unlinking now go in batches to a thread, and the loop only reads. A
test holds that thread, and fetches meanwhile.
