# The simulated library keeps a timeline, and does not sleep through its steps

## Problem

A rehearsal is judged against a physical bound to within a percent, and the referee checks every read
to 0.01 s. At a time scale of 1,000 a 2 GB read lasts 6.9 ms of wall time, and the event loop's timers
are good to 1 ms. So the library's own clock could decide the result.

## Options

Both are in `bench/alternatives/sleeping_drives.py`. The figures are wall time over modelled time for
24 drives that move no bytes, one run each, on a 32-core VM shared with other work.

| time scale | a coroutine a drive, sleeping through each read | a model played up to the clock |
| --- | --- | --- |
| 100 | 1.009 | 1.0009 |
| 1,000 | 1.047 | 1.0004 |
| 3,000 | **0.944** | 1.0006 |
| 10,000 | 1.680 | 1.0007 |

Sleeping was expected to run slow. It also runs fast: a sleep of 2.3 ms is rounded to 2, and the drives
then beat their own speed, which would flatter the scheduler.

## Choice

`tape/drives.py` is a pure model that is told the time, and plays each step at the moment it was due
(1.2 µs a read). The library service, its REST front and the simulator all use it, so the timing exists
once. The log has full-scale seconds since the process started: a `time.time()` value has a grain of
0.24 µs, which at a scale of 10,000 is a quarter of the referee's tolerance.

Bytes follow the model. A small file leaves at its modelled end. A large one streams, but its last chunk
waits for that end and for the row in the log, so a kill can never leave a staged copy without a read.

A slow receiver has to delay the drive, but a late wake-up must not. Giving a late transfer its
lateness back was considered and not built: the drive's next read would start in the past, perhaps
before its order came. Instead a drive may run 32 MiB or 2,048 files ahead of its receivers, as a real
one does with its buffer, and only then waits.

## Cost

The library is one process. It carries 10,400 tiny files a second on 0.3 cores, but only about 1 GB/s of
real bytes, which is three drives at real speed.
