# Storage nodes fetch from tape themselves

## The problem

At 25bf687 the library was one process that pushed about 1 GB/s, and a site's bytes went through movers: child
processes that downloaded each file and uploaded it again. With TLS on both legs that was about 3 cores for each GB/s,
a second trip over the network, and ssh to further machines. The two back ends shared no code for bytes.

A byte needs one send and one receive. A mover doubles both, so no tuning could bring it within a factor of two.

## The two designs

| | push, through movers | pull |
| --- | --- | --- |
| hops from a site | 2 | 1 |
| who must reach the site | the movers' machines | every storage node |
| who has the site's credentials | files on each mover's machine | nodes, in memory, sent with the orders |
| the library | its own streams, paced like a drive | an HTTPS server, like a site |

Pulling had been turned down before, because it puts credentials on every node. Sending them with the orders removes
the chore, though not the exposure. Certificates go once, and later orders name them by digest: a grid's folder of
authorities is too large to repeat.

Both were timed with TLS on a quiet 32-core AMD EPYC VM, in memory, in turns. The push side is `420addc`, which has
the new TLS transport, though its movers still downloaded with Python's `ssl` and its library still sent chunks from the event
loop. The pull side is `5e46933`, which also has the native receive loop. So these are whole designs, and not the hop alone.

| | push | pull |
| --- | --- | --- |
| site, 64 files of 500 MB, GB/s | 2.35, 2.88, 2.77 | 8.44, 8.25, 8.26 |
| the gateway's cores, and memory | 13 to 16; 1,110 MB | 0.2; 88 MB |
| library, 72 files of 200 MB, GB/s | timed out, 0.94, 0.90 | 5.2, 6.0, 6.2 |
| library, 3,600 files of 0.5 MB, a second | 277, 354, 351 | 657, 643, 629 |
| the library's memory for those | 1,200 MB | 130 MB |

The pull runs last only 2 to 6 s, including their handshakes. The movers are in `bench/alternatives/tape_movers/`.

## A file leaves after its read

The library used to stream a file at the drive's pace and hold back the last chunk. A server that paced would have had to
hear of every held or dying drive, on whichever machine it ran. Now the order to fetch is given when the modelled read has
ended, as at a site, and a server knows nothing of time. The drive goes on for up to four files, where CTA buffers 25 GB. The
price is one transfer's time of delay for each file.

A process for each drive was not built: threads that send in a native loop already spread over the cores. Servers on other
machines are listed in `cluster.toml`. The default one is inside the tape service. A stored cluster has no certificate for it, so it
makes one at each start, which the nodes get like a site's.

## What went wrong

- Made-up files of 2 GB on 24 drives reached only 2.2, 2.9 and 2.9 GB/s, with 3.8 cores busy in the library. The first guess was fresh
  pages in the memory disk. But those files went out a megabyte a call, at three hand-overs of the interpreter lock each, and a
  process manages about 10,000 a second. They now go from a file in memory, 8 MB a call. With four streams on a busy machine, one run each, that gave 2.7 GB/s for 2.0. The 24 drives
  were not timed again on one machine.
- Small files are bound by that same lock. With two servers in their own processes, one run on a busy machine went from
  500 to 895 files a second. Helix needs 4, so the default stayed one process.
- In a rehearsal with faults, a task committed on a file for which the trace had no read. The gateway's log was written on the next turn of
  the loop, while the order now left in a thread, and a node finishes its copy even if the gateway is killed. The log is now flushed first. That is
  the likely cause and not a proven one: the run's logs were not kept, and two more runs did not repeat it.
