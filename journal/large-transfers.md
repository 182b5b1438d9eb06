# A thread for each large transfer

## The problem

A storage node has to take in 1 GB/s while serving 1.5 GB/s, checksummed, in under 500 MB. Off
loopback all traffic is TLS, so the figure with TLS is the one that a site gets.

All runs below are of 2 GB files in `/dev/shm`, three streams each way, on a 32-core VM shared with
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
- With TLS, intake is still under 1 GB/s when serving is not held back. The runs that would have shown
  the split at 1 and 1.5, and several nodes together, met load averages of 40 to 130, and show nothing
  but the cost of a byte.

## Staging does not wait for the disk

A staged copy need not survive power loss, but a torn one must never be served. An fsync before
reporting it would hold a drive for seconds, and reading every copy after a restart would take hours.
So a copy is served as `.new`, and renamed `.ok` after an fsync in the background. A restart reads
only the `.new` ones. Small copies stay `.new`.
