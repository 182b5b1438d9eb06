# A second reading of the data path

A model read four pieces of code that only their author had read. It ran no test suite and no cluster.
"Shown" means that the product's own functions were called in one small process. No find was run through a whole worker, and no cure was tried.

| find | effect | evidence |
| --- | --- | --- |
| A spent input is written over while a function still maps it | The function reads another task's bytes | shown |
| On overlayfs, a private copy passes on while a function still maps it | The function sees another task's writes | shown |
| The serpentine bound is too high from the exact middle of an odd wrap | Up to 6.04 s too much, and a false violation | the excess is shown |
| The serpentine bound is too high if an empty file shares a position | Up to about 11 s too much for each such file | shown |
| A refusal follows half a file in a batch's stream | None, since the checksum refuses the file | reasoned |

The first two need a function that keeps a mapping from one call to the next.
The manual says that a task must not depend on what an earlier one left in the process.
But the worker guards against a kept descriptor, and a kept mapping is the same habit.

## 1. Private copies

Read: `worker/private_copies.py`, `staging.py`, `cache.py`, `folder.py`, `spares.py`, `function_host.py` and the entry on shared inputs.

### A spent input is written over while a function still maps it

- **Trigger.** A function maps its first input, closes the descriptor, and keeps the mapping for later calls. C libraries do that. Python's `mmap` keeps a descriptor by default, and is safe.
  The input has at least 4 MiB. It is not a private copy, because under 8 tasks still claim it or the cache has no room.
  Within 2 s, another attempt with another large first input begins on that worker.
- **Effect.** The file becomes a spare, and the other attempt's input is written over it. The function's next call reads those bytes through its mapping. Nothing fails, so the result would be committed.
- **Where.** `set_aside` in `worker/spares.py` checks links and marks, but not who holds the file. `Process._has_open_file` in `worker/function_host.py` looks only at descriptors.
- **Cure.** Have `_has_open_file` also look in `/proc/self/maps`, so that such a process ends after its call. A write lease in `set_aside` would do too, but not on overlayfs.
- **Shown,** on a tmpfs. A file of `A` was mapped read-only, and `_has_open_file` said no. After `set_aside`, `lay_out` and `written_over` for a file of `B`, the mapping read `B`.

### On overlayfs, a private copy passes on while a function still maps it

- **Trigger.** The scratch is on overlayfs, as a container's own `/tmp` often is. A function keeps a mapping of a shared input, with no descriptor. A later task on that worker writes to its own copy of that input.
- **Effect.** Both have the same file. The function's later calls read the other task's changes. The changed copy is still never placed in a task's folder.
- **Where.** `PrivateCopies._move_if_untouched` counts on the write lease to refuse a mapped file. On overlayfs the mapping holds the file beneath, and the lease asks about the file above.
  So the module's docstring and the entry on shared inputs claim too much.
- **Cure.** The same look in `/proc/self/maps`.
- **Shown,** on Linux 7.3. On a tmpfs the copy did not pass on, and the mapping kept its bytes. On an overlay it passed on, and the mapping read the second holder's write.

### What held

No way was found for a copy that was already changed to be placed for the next task.

- The lease is taken before the watch is asked. So a writer either still holds the file, or has already ended the watch.
- The watch's number names the inode. A swapped, linked or replaced file has another number.
- A copy is checked when it is taken back, and again when it is given out.
- A copy that is handed back cannot also become a spare.
- A cached file's path is never used again, so a copy cannot stand for other bytes.

## 2. The open data channel

Read: `net/open_data.py`, `_errands.c`, `line.py`, `errands.py` and `walk.py`. Also their callers in `storage/stream_server.py`, `call.py`, `pipe.py`, `pull.py` and `tape/server.py`.

Nothing was found. All of this was reasoned. The cipher's library was not read.

- **Keys.** The server draws one for each request, and it travels inside TLS. Each key serves one direction. A worker gets a different key from each of its two nodes.
- **Nonces.** The counter lives with the key, and runs on across slices, pieces and errands. `_send_copy` uses a key for a second try only if no byte was sent.
- **Order and replay.** A frame that is moved, repeated or taken from another transfer meets another nonce or key.
- **Truncation.** Every length travels inside TLS, and so does the end of an upload. A body that ends early is a broken line.
- **Checks come first.** Both ways of receiving compare the tag before a byte reaches a file, a mapping or a sink.
- **Frame edges.** Both ends cut a body only at whole frames, but for its last.

## 3. Batches

Read: `worker/batching.py`, `shepherd.py`, `command.py`, `transfers.py`, `tether.py` and the queue in `node.py`. Also `storage/batch_streams.py` and `outputs.py`. The fsyncs inside the index of outputs were taken on trust.

### A refusal follows half a file

- **Trigger.** A node's disk fails, or a copy shrinks, in the middle of a file of a batch.
- **Effect.** `BatchServer.send_copies` raises `Unavailable`, and `StreamServer.carry` then sends that as a refusal. If few bytes were missing, the client takes the refusal for the rest of the file.
  The Adler-32 then differs, and the input is fetched again. So one guard is left where the comment intends two.
- **Cure.** Shut the line for writing before the raise, as `StreamServer._download` does.
- **Reasoned** only.

### What held

- **Inputs.** Each request gets one reply, in order. A file that cannot be opened is replaced by exactly one refusal. The longest errand has 64 steps, of the 99 allowed.
- **Outputs.** Each has its own key, size and SHA-256. The node checks each SHA-256, so a wrong cut of the body is refused.
- **Verdicts.** The shepherd names the attempt before it fills in that attempt's command. Its report of the batch goes ahead of any other message.
  An error while the folders are laid out goes to the lead. The only such errors found are the worker's own, such as a full disk.
- **Durability.** A node sends its one receipt only after every output of the batch has its verdict. The worker counts an output as stored only with a receipt from each node that was named.
- **A batch that ends early.** Its outputs are stored again from their folders, and compared with their first SHA-256.
- **A lost shepherd.** Followers that may have run go back to the leader, so no number has two outputs.

## 4. The bound on serpentine tape

Read: `Serpentine`, `tour_bound` and their callers in `bench/referee.py`, the entry with the proofs, and the costs in `protocol/travel.py`.

### The exact middle of an odd wrap

- **Trigger.** A file ends exactly at the middle of an odd wrap, and the head then moves ahead on that wrap. On LTO-9, position 225,000,000,000 is such a place. Files of round sizes can hit it.
- **Effect.** The product puts the middle in the far half, so this move crosses and saves 6.04 s. The referee takes the middle as already passed.
  From 225 GB to 230 GB, the product takes 6.36 s, and the bound is 12.40 s. One byte to either side, they agree.
  A visit of two files had a bound of 65.80 s for its moves, and took 64.98 s.
  By reasoning, `check_tape` would call such a trace a "read before the head could be there".
- **Where.** `middles` in `Serpentine.move_s`.
- **Cure.** Count a middle on which the head stands as still ahead: `np.floor(to_u + 0.5) - np.ceil(u - 0.5)`. `entries_s` must then count a head on the middle as before it.

### An empty file at another file's position

- **Trigger.** An empty file has the same position as the next file, and is sorted after it. `drive_seconds` sorts by cartridge and position only. Whether any scenario has such a file was not checked.
- **Effect.** `entries_s` takes the file before it in the list for the nearest, and charges a move that is not needed. Four files had a bound of 65.39 s, and took 57.79 s. With the empty file sorted first, the bound was 53.16 s.
- **Cure.** Sort by size too, in `Referee.drive_seconds`.

Both are seconds in runs of days, so they should move no published score. Both cures were applied, each with a test.

### What held

- `tour_bound` is a sound relaxation. Every subset is proper and not empty, and no price is negative.
- The bounds of 30 million moves were compared with the quickest ways by Floyd and Warshall. None was higher by more than rounding.
- The bounds of 4,380 visits of two to seven files were compared with the best of all orders. None was higher, with the assignment or with the entries alone.
- These checks covered the five kinds of drive, and two quicker speeds. Most places lay near an end or the middle, but none exactly on the middle. No file was empty.

## Since then

The two finds about mappings are [mended](bugs/kept-mapping-sees-next-input.md). So is the refusal after half a file: `StreamServer._run` shuts the line for every kind of request. The others are open.
