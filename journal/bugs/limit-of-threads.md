# A storage node at its limit of threads

Found by a model tester, with a real node under `ulimit -u`. An idle node had 9 threads, and a busy one about 80. The limits here are far lower than a site's, but a node may want
thousands at a peak, and native threads never end.

| limit | what happened to 60 tasks of 5 MB |
| --- | --- |
| 30 | They ended, and 13 unclaimed files were still there after 310 s, against the fourth promise. There was an alarm, and `audit` agreed with the disks |
| 22 | After 25 s, all 8 slots were still waiting for receipts, with two sound nodes beside |
| 40 and 46, on a node that had worked before, with 32 slots and more tasks | They ended. 57 and 33 drafts stayed in `pending/` |

## The causes

- A pool starts its first thread at its first work. By then the transfers had taken the whole limit. The error left a `Batcher` busy for good.
- The standard pool queues work before it starts a thread, so `submit` raised and the work was done all the same, later, on a line that its caller had closed.
  OpenSSL keeps a descriptor's number, which by then could be another output's. Over 1,500 outputs showed no spoilt one, but nothing ruled it out.

## The cure

`threads.Threads` lets work wait for the threads that a pool has, and never does work that it has refused. A node starts one thread in each pool as it starts, which makes about ten more on an idle node.
With limits of 22, 30 and 34 the buffer now empties, and with 46 no draft stays.

| option | verdict |
| --- | --- |
| End the process at the first failure | Not built. It is sound, but a node would restart at every peak |
| Let idle native threads end | Not built. It makes the failure rarer, and leaves it as bad |
| Wrap each work in a second future, to avoid the pool's private method | Not built. It costs every call. A test fails if that method changes |

## The order of fsyncs and receipts

The tests of power cuts turn the native modules off, and passed with the fsync taken out of either. `storage/test_node_system_calls.py` now reads the calls with `strace`, and fails for both.
The real modules were right: nodes on ext4 that was shut down with no flush, under load, kept every committed output.

## A worker at its limit

A worker took Python's "can't start new thread" for an unforeseen error, which uses one of the task's retries. It now counts as the machine's fault, like a failed `fork`.
A command that itself fails for want of a thread still looks like any other failure.
