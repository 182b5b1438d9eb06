# Leases and fetches of many small outputs

**Problem.** Leases that were taken one at a time made 50 commits a second, for no known reason. `outputs --fetch` made about 500 files a second: [the earlier figures](memory-passes.md#the-other-ways-in-which-bytes-leave).
`bench/ways_out.py` times both, and delivery.

## Leases

After a burst of one second, the leader left 20 ms between two appends with commits, so that commits would share an append. A program that waits for each commit has nothing to add in that time. So it could not pass 50 a second.

The leader now skips that pause after an append with a lease's commit. We rejected skipping it after every append with a single commit: a site with 240 commits a second would then make 240 appends, and not 50.

## Fetch

A profile of the client was flat. No line had over 3% of the samples, and 16 threads queued for one interpreter lock.
So a fetch of 2,000 outputs or more now uses one process for each thousand, and 12 at most (`client/fetch_processes.py`).

- No process reads its files back until all have written theirs. Otherwise two paths that are one file could both pass as verified.
- The processes are new interpreters. `multiprocessing` would fork a client that has threads, or import the user's script again.
- A process stops in good order when its input closes, so a killed fetch leaves nothing running.

## What each gains

On a 32-core VM with TLS, in turns with `d2cb9270`. The two jobs ran side by side, and a fetch includes the command's start.

| a second | before | now |
| --- | --- | --- |
| 6,000 outputs of 0.5 MB fetched | 346, 370, 374 | 1,291, 1,201, 1,303 |
| 500 leases, one at a time | 49, 47, 53 | 56, 55, 57 |

**Leases gained little, so the pause was not the only limit.** On a loaded machine a commit then took 2.7 ms to store and 12.8 ms to get its verdict, which is the append to etcd and the witnesses. With 64 threads, 194 leases committed in a second there.

Those runs reached their time limit before delivery had ended. On a loaded machine, one run delivered 1,000 outputs of 0.5 MB to a folder at 415 a second. Delivery was not changed.
