# `get` and mounted archives waited for the interpreter lock

**Problem.** `carousel get` brought 345 to 496 files of 0.5 MB a second, a sixth of `cp`. [The cause had not been found](downloads.md#speed). A mounted archive was slow with small files too.

## The cause

Both had one cause. Each system call of a Python thread gives up the interpreter lock, and each handover may wake a sleeping virtual processor.

- In `get`, eight threads made about a dozen such calls for each file. In `py-spy`, they spent more samples on opening and sizing the draft and on sending the request than on receiving the bytes. In `perf`, waking and switching threads took a fifth of the client's CPU.
  The earlier clue, that threads waited long for a stream's first reply, probably showed the wait for the lock after that reply.
- In the tape service, 64 threads made about 20 calls for each tiny file, in four trips from the loop. Half of the calls checked that the file's folder lay under the root and was not the cluster's own.

## What each change gains

`bench/get.py` on a quiet 32-core EPYC VM, three runs in turns with the code before. The Python was built without optimizations. Each time includes the command's start of about 1 s.

| change | files | before, a second | after |
| --- | --- | --- | --- |
| `fetch_new`: a file of 64 kB to 4 MB is two transfers on the native threads that storage nodes use | 10,000 of 0.5 MB, simulated tape | 561, 549, 574 | 1,548, 1,598, 1,659 |
| A tiny file is opened, read and closed in one trip. A folder's check is kept for a second. These two were not timed apart | 10,000 of 4 kB, mounted | 565, 501, 571 | 1,119, 1,304, 1,249 |
| A second `get` sums the files that are there in one native call each | 3,000 of 0.5 MB | 1,257, 1,269, 1,305 | 1,663, 1,672, 1,543 |

One `cp -r` made 2,900 to 3,000 files of 0.5 MB a second.

**The costs.** A native thread ignores an error from `close`, so `get` hears of such an error only from its `syncfs` at the end, as it does of any lost write. Workers and leases keep `fetch_to`.
If a folder of the archive becomes a node's data folder, its files may be read for one more second. The names of a cluster's secrets and settings are still checked for every file.

## What failed

**From a mounted archive, files of 0.5 MB still come at only about 500 a second:** 395, 393 and 421 before, and 517, 499 and 389 after. The last of those runs had an overloaded host.
Each of the three storage nodes then uses just over one core. A node makes about eight trips to Python threads for such a file. The cure is a native step that copies a file, which was not built.

| tried | result |
| --- | --- |
| We guessed that files waited for the gateway's polls, and cut `poll_s` from 0.1 to 0.005 s | 6,000 files took 12.4 and 12.6 s, against 12.7. The guess was wrong |
| Read files of up to 4 MB in the first trip, and not only those of 64 kB | 613, 555, 555 a second, against 528, 548, 487. That is too near the noise for the change in when a read fails, so it was not taken |
| 48 slots in place of 32 for function tasks, whose job leaves cores idle | 1,289 files a second against 1,287, one run each |
