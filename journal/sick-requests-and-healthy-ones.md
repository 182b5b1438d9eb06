# Why sick requests can stop some healthy ones

0.4.0's manual said that paused, held and workerless requests "stop no healthy request". It now has two exceptions. Neither can go while the cap holds and no claimed file is evicted.

**Their own owner's.** Nothing tells a healthy request from one that will fail until its files are on disk, and then they must stay. So if an owner's next request is always read, a script with a bad command fills the buffer, and stops everybody.
That is what [0.4.0 did](bugs/held-requests-fill-the-buffer.md): 110 requests kept 99%. Its claim was false for all owners, and today's is true for all but one.

**One that shares their files in a full buffer.** Paused requests may together claim more than the buffer. Each of those files that a healthy request reads then stays for them. After a buffer's worth, no read fits. So some such read must wait, and the only choice is when.
It comes when requests have filled their part, or an eighth of the buffer is left for those who share nothing.

| way to keep the old words | why not |
| --- | --- |
| Take a sick request's claims away | That breaks the first promise. `--yield-after` does it, where an operator has decided so |
| Accept requests only while all their claims fit | Sick ones then keep every later request queued, of any owner |
| Hand a shared file to its task without staging it | A file on disk outside the books passes the cap, and its second read is what claims are to prevent |

## Each was taken out, and put back

A model tried that on the real scheduler in virtual time, with a buffer of 128 files. After 20,000 s a third owner asked for a file that nobody else claims.

| scene | rule | files that stay | the request that the rule stops | the third owner's |
| --- | --- | --- | --- | --- |
| 133 failing requests of one owner | as it is | 97 | waits | served |
| | without `is_laden` | 128 | waits | **waits** |
| 140 with no workers, and a healthy sharer of each | as it is | 124 | 16 wait | served |
| | without `bar_requests` | 128 | 12 wait | **waits** |

So the same requests wait a little later, and everybody else with them. Two expected failures in `tests/core/recall/test_requests.py` hold the old claim.
