# The data path's targets at 0.6.0

Each row ran three times on a 32-core AMD EPYC VM with Debian's Python, in memory. Rows with a figure for 0.5.0 ran in turns with `bd6a3b5d`. The new code was `4aa92b94` or `51bb3437`, shortly before the release.
[The manual](../docs/reference/performance.md#real-bytes) has the commands. No seed had been tuned on. The three rounds of `short_tasks.py` share one set of files, and each round draws its own campaigns.
A figure marked † is from a turn in which the VM's processors waited for the host for 30 s or more in all. A turn has up to three rows, so the wait may have hit only one of them.

| | 0.5.0 | 0.6.0 | target | verdict, and the cause of a miss |
| --- | --- | --- | --- | --- |
| 200 MB with TLS, GB/s | 4.26, 4.22, 4.37 | 4.62†, 5.01, 5.23 | 6 | **Missed.** 29 cores are busy, at 5.6 to 6.3 CPU-s a GB: [the cipher, copies and sums](memory-passes.md#the-roofline) |
| the same on nginx with curl, on another such VM | | 1.81, 2.05, 1.88 | half of ours | Met: ours is 2.3 to 2.9 times as fast |
| the open channel, GB/s | | 7.36†, 7.28, 7.76 | 8 | **Missed.** 28 cores are busy, at 3.6 to 3.8 CPU-s a GB. The middle of each run makes 8.3 to 8.9, so the start and the tail cost the rest |
| the site's disk, a folder, GB/s | | 15.4, 15.0, 11.8† | 12 | Met in two runs of three |
| the site's disk, the simulated library | | not run again; 5.6 earlier | 12 | **Missed.** The library's copy waits, [cause unknown](site-buffer.md#what-is-the-limit-now) |
| three calibrations, times as long | not run again; 4.7 earlier | 1.02†, 1.06, 0.97 | 1.15 | Met |
| 0.5 MB with a command, a second | 664†, 1,007†, 966† | 372†, 1,221†, 1,364† | 1,500 | **Missed.** 27 to 28 cores are busy, at 21 to 23 CPU-ms a file. The command and its runner take two thirds |
| 0.5 MB with a function, a second | 1,417†, 1,458†, 1,370† | 1,798†, 1,857†, 1,782† | 3,500 | **Missed.** A file costs 12.0 to 12.6 CPU-ms, which allows 32 cores 2,650. Why only 22 cores are busy is unknown |
| members, a second | | 2,934†, 3,418†, 3,324† | 5,000 | **Missed,** cause unknown. It was not profiled |
| `get`, files of 0.5 MB a second | | 1,833, 1,746, 1,319† | none | One `cp -r` makes 2,424 to 2,638. [What changed](small-files-and-the-lock.md) |
| commits a second | 20,453, 20,013, 16,976† | 20,304, 20,633, 15,695† | 20,000 | Met on a quiet host, with no slack |
| their p99 wait, ms | 232, 465, 2,227† | 476, 487, 1,526† | 250 | **Missed.** The leader's one core is full, where 0.5.0 used 0.86 of it. The median wait has risen from 121 to 313 ms |

The command's run with 372 files a second had the most overloaded host: the processors waited for 334 s, and the payloads' own CPU time nearly tripled. We put that run down to the host, and have no other proof.
The open channel's runs took 8.9 to 9.5 s, and two of the folder's took 9 s. Much longer jobs would not fit in that machine's memory. Two runs of `get` took under 10 s too. The other runs took 11 s or more.

Every output's SHA-256 was right. `realjob.py` also fetches the outputs, and `short_tasks.py` compares only the catalog's sums. No commit was wrong.
In the steady 12 s of `coordinators.py`, 0.5.0 began 2,846 to 4,534 extra attempts, and 0.6.0 began 0, 0 and 416.

TaskVine was not run again. Its 314 to 348 files a second are from the time of 0.4.0. The job on separate machines was not run again either: [it held 6.93 GB/s](where-the-time-goes.md#the-third-table).

## Series that were lost

- `realjob.py --gb 11 --times 6 --file-mb 200` gave 4.58 GB/s for 0.5.0 and 4.92 for the new code, on a Python without optimizations. The second round passed our own time limit, and its leftover folder stopped the other runs.
- The first series with `short_tasks.py --times` reported wrong outputs for both releases, and gave no figures. The script had compared a sorted list with an unsorted one. It now sorts both.
