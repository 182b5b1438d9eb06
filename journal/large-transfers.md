# A thread for each large transfer, and a process to decrypt a huge one

The decrypting processes have since given way to [native loops](real-bytes.md).

## The problem

A storage node has to take in 1 GB/s while serving 1.5 GB/s, checksummed, in under 500 MB. Off
loopback all traffic is TLS, so the figure with TLS is the one that a site gets.

Until [the quiet machine](#on-a-quiet-machine), all runs are of 2 GB files in `/dev/shm`, three streams each way, on a 32-core VM shared with
other work.

## First: aiohttp, with threads for hashing and the disk

The first node served plain HTTP. The event loop moved the bytes, and threads hashed and wrote them
in pieces of 4 MB. The guess was that this would about meet the aim without TLS.

| | load | in, GB/s | out, GB/s | memory |
| --- | --- | --- | --- | --- |
| plain | 4 | 0.78 | 1.05 | 164 MB |
| TLS | 4 | 0.40 | 0.58 | 177 MB |

It missed both ways. Tuning might have saved the plain row, but not the other: OpenSSL encrypts
4.2 GB/s on one of these cores, so 2.5 GB/s takes 60% of the loop's thread before a byte is copied.
`bench/alternatives/storage_over_http.py large` keeps this design, without the node's bookkeeping.

## Options

**Helper processes** would scale, but the node must be able to stop a write at once, for a delete,
and must know that nothing writes after it is killed. Not built.

**Blocking sockets in threads.** The doubt was the interpreter lock: Python's TLS socket reads one
16 KB record a call, so 1 GB/s is 60,000 hand-overs of the lock a second. A throw-away server of 40
lines settled it. With TLS it took in 0.93 GB/s and served 2.25, and in a second run 1.65 and 2.50.

A TLS connection cannot be taken out of asyncio once it is open, so the choice between loop and thread
has to come before the handshake. A second port would have meant another setting and another hole in
each firewall. Instead a stream opens with a zero byte, and the node peeks at it.

## The result

| | load | in, GB/s | out, GB/s | memory |
| --- | --- | --- | --- | --- |
| plain, with `sendfile` | 15 | 3.94 | 7.90 | 74 MB |
| TLS, time limits on the socket, four runs | 10 to 15 | 0.49 to 0.80 | 1.10 to 1.81 | 76 MB |
| TLS, blocking socket and a watchdog, two runs | 10 to 14 | 0.77 to 0.90 | 1.80 to 1.87 | 76 MB |

The watchdog was meant to save a poll for each record. The difference is within the noise. It stayed
because it counts ticks, so a process that was itself paused does not blame the other end. adler32
moved from zlib (3.6 GB/s) to zlib-ng (69 GB/s on a buffer in cache) in the same change, so the rows
do not separate the two gains.

Having its own opening also removed a race. Over HTTP a stream could not be sent twice, so the client
first asked whether there was room, and a node could begin to stop in between. Now the node admits the
copy and then asks for its bytes.

## What it cost

- A small protocol of our own, in place of HTTP. `curl` cannot fetch a file, and a proxy must pass TCP.
- A connection, a thread and a handshake for each file over 64 KiB. Files of a few hundred KB pay most
  for that, and have not been measured.

## On a quiet machine

Three nodes side by side had taken in only 0.54 GB/s each with TLS, which was put down to sharing the cores.
That was wrong: on an idle VM, one node alone took in 0.71. `bench/alternatives/tls_records.py` then showed
that the interpreter lock does matter. These are the receiving process's figures:

| | one stream, GB/s | four streams | core-seconds a GB, with four |
| --- | --- | --- | --- |
| `ssl`'s socket | 0.78 | 0.77 | 2.15 |
| the same, and the sender corks | 0.97 | 0.73 | 2.25 |
| `MemoryBIO`, with few calls to the system | 0.95 | 0.56 | 2.37 |
| the same, one thread decrypting at a time | 0.91 | 0.65 | 1.59 |
| AES-GCM frames of 256 KB, outside TLS | 1.51 | 4.75 | 0.62 |

Sending does not suffer, since one call encrypts a whole piece. Our reading is that waking an idle core of a
VM is slow, so that each contended hand-over causes the next. On a busy machine the same socket made 1.5 GB/s
with three streams, which is why the first trial had looked good.

| option | what happened |
| --- | --- |
| Frames, under a key sent through TLS | Fastest by far, and declined. It is a record layer of our own, outside the host's OpenSSL policy, and "all traffic is TLS" would no longer be true |
| Turns, with pieces of 4 MB to make hand-overs rare | Built into the node, since it made 1.5 GB/s on the busy machine. On the quiet one it took in 0.58 to 0.76, into memory that may have been fresh (see below), and was withdrawn |
| Kernel TLS | Not in this kernel, nor in Python 3.11 |
| `rtls`, a binding of rustls | Not run: by its own account it is in beta, is meant for clients, and is no faster |
| A child process that only decrypts | Kept |

The child passes plain bytes through a socket pair and holds no file, so the objections to helper processes
fall away: the node still does every write. The node has to choose before the handshake. A second opening
byte was written first, but an older node would have refused it, and upgrades go one node at a time. So the
client offers a TLS application protocol, which older nodes ignore, and the node peeks for it.

The first version took in only 0.67, 0.93 and 1.27 GB/s in three different runs. It read from the socket pair
whatever had come, which probably brought the hand-overs back. With `MSG_WAITALL` and pieces of 1 MB it took
in 2.0 to 2.2. That run was also the first after writing the VM's memory once, since a first touch is slow
there, so the runs do not separate the causes. The price is a copy, about 18 MB and a process start for each
huge upload.

## The page cache

`bench/disk.py` writes three files and reads three cold ones, with a small fsync beside them. One run of 8 s each:

| | in, GB/s | out | cores | slowest fsync |
| --- | --- | --- | --- | --- |
| one fsync for each file, as the node did | 0.70 | 0.69 | 4.1 | 370 ms |
| writeback started at once, and awaited every 64 MB | 2.09 | 1.99 | 1.1 | 103 ms |
| the same, and pages dropped after use | 1.83 | 2.03 | 1.1 | 89 ms |
| `O_DIRECT` writes | 0.95 | 3.30 | 0.6 | 109 ms |
| `O_DIRECT` both ways | 0.90 | 2.39 | 0.2 | 3,649 ms |

The first row ran first, and paid for touching fresh memory, so it overstates the gap. The guess had been
`O_DIRECT`, after fio made 1.9 and 2.7 GB/s with it on another such VM. The second way was chosen: it bounds
what is dirty to 64 MiB a stream, needs no alignment, and leaves a fresh copy cached for its readers. Clean
pages cost the kernel little to reclaim, so dropping them buys nothing that was measured.

In the node, small outputs did not get faster: 13 to 15 ms at the median against 6, beside three times the
intake. No run was long enough for the old way to reach the kernel's limit on dirty pages, so the stall that
this guards against was not seen in a node.

## A thousand workers at the door

At first contact, thousands of fetches timed out while connecting. It was not the backlog's size. uvloop's
`sock_accept` takes one connection in a turn of the loop, and a busy node has few turns a second. asyncio's own
loop, which the tests use, takes all that wait, so the first test of the fix passed without it. The node now takes
128 a turn. On a loaded machine, the slowest task of `bench/bytes.py small --workers 1000` went from 6.0 and 9.5 s
to between 4.2 and 5.4 s; those nodes were saturated in any case.

What remains is the handshakes: 2.2 ms each, against 0.25 with OpenSSL's defaults, because the host was set to prefer
P-384. That is the host's decision, and pinning a curve would also shut out later ones. Sending no session tickets
saved 0.07 ms, and was dropped.

A profile of tiny tasks showed no easy gain: a quarter of the time is hand-overs between the loop and the two disk
threads, and the rest is spread over each message's way through TLS and aiohttp. Reading and writing small copies with
fewer calls to the system went from 0.46 to 0.44 ms a task, within the noise, and was withdrawn.

## Staging does not wait for an fsync

A staged copy need not survive power loss, but a torn one must never be served. An fsync of a whole
file before reporting it would hold a drive for seconds, and reading every copy after a restart would take hours.
So a copy is served as `.new`, and renamed `.ok` after an fsync in the background. A restart reads
only the `.new` ones. Small copies stay `.new`.

## Against the revision before

These runs alternated with `ad374cb`. Beside its writes, a third as
many, a small output took 6 ms at the median and 169 ms at worst.

| `python bench/bytes.py ...` | in, GB/s a node | out | cores | memory | `ad374cb`: in | out |
| --- | --- | --- | --- | --- | --- | --- |
| `disk --folder /var/tmp --seconds 8 --tls` | 1.49 to 1.78 | 1.86 to 2.13 | 4.8 | 131 MB | 0.47 to 0.52 | 1.55 to 1.70 |
| the disk alone, which that command measures next | 1.85 to 2.36 | 1.92 to 2.16 | | | | |
| `large --folder /dev/shm --seconds 5 --stay-s 1 --tls` | 1.99 to 2.24 | 2.20 to 2.25 | 5.9 | 130 MB | 0.63 to 0.80 | 1.17 to 1.85 |
| the same with `--nodes 3` | 1.33 to 1.48 | 1.32 to 1.78 | 3.9 | 130 MB | 0.51 to 0.80 | 0.84 to 1.43 |
| one node without TLS: one run of 6 s, on `0e48fd0` | 3.5 | 7.0 | 4.7 | 74 MB | | |
