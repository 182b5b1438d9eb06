# Reading inputs in place

*The symbolic link is now covered by a mount: see [read-only-inputs.md](read-only-inputs.md).*

## The problem

A task's input is sent over TLS and written to scratch, even when the worker runs on the storage node's machine. That is 1.45 of
the 2.74 hops of a recalled byte. In a throw-away skeleton, leaving them out saved 40% of the CPU. But a command may write to its
input, other tasks read the same copy, and the node must be able to free the copy's room at any time.

## The options

| way | verdict |
| --- | --- |
| a hard link | Unsafe: the command has the node's user, and can `chmod` and write. It also needs scratch and buffer on one file system |
| a reflink | Safe, but tmpfs, ext4 and most shared file systems have none, and its blocks would outlive the delete. Not built |
| a read-only bind mount of each file | It would keep the input a plain file. Each unmount waits for a grace period of the kernel, and a shepherd retires when its mounts change. Not built |
| Landlock's rules | They do not govern `chmod`. Not built |
| **a symbolic link, into the buffer folder mounted read-only on itself** | Chosen. One mount for each node and shepherd, which guards the folder's other copies too |

The shepherd asks the node for the copy's path, opens it through the mount, and compares its adler32. A file with that name, size and sum is as good as a fetched one,
so nothing has to be configured. Anything else makes it fetch, and the worker then leaves that node's copies alone for a minute.

## What could give a wrong answer

| case | rule |
| --- | --- |
| The node deletes the copy and empties it, and the command takes the early end for the file's | After the command the copy is opened again by name. If it is gone, or its size, inode or times differ, the attempt ends for want of its input, whatever the exit code. The node unlinks before it truncates, so a short read always shows |
| A shepherd retires between linking and starting, and another takes the folder over | The second has no such mount. It mounts and notes the links' targets itself. This was found by reading, before any run |
| The buffer folder is made anew, which detaches the mount | Each use asks `statvfs`, so no list of mounts can be stale |
| A copy is `new`, and will be renamed | It is fetched. Copies from tape are [fsynced before they are staged](node-transfers.md), so this concerns moved ones and those read from a mount |

A moved hot file is deleted under its running readers, whose work is then lost. Holding the delete back for them was not built.

## Tasks beside their copies

The leader matches a worker's name with a node's host. A report from each worker of the nodes that it sees would also cover a file system that only some
share, at the price of 20,000 pilots asking 100 nodes. There are two preferences, and neither changes which campaign gets a slot:

- Idle workers beside the next tasks' inputs are served first. That is for when tape sets the pace.
- A worker takes the first of the next 128 ready tasks that has its first input on that machine, if it has waited half as long as the first in line.

In the simulator, with three machines, over 90% of the tasks then run beside their input, whether slots or tape are short, and the campaign ends within 2%
of its time without (`tests/core/tasks/test_nearness.py`). With 100 nodes, 128 tasks are too few to look at: an estimated quarter of the searches find none.

## What it gains

`bench/realjob.py --tls --gb 6 --file-mb 10`, on 12 shared cores, one run each: the worker went from 4.2 to 3.3 CPU-seconds a GB, and the job from 11.7 to 10.7, at 0.85 and 0.88 GB/s.
**That is far from the targets of 7 and 10 GB/s, and within the spread of such runs.** In the run in place, 42% of all samples were
[the host supplying fresh pages](node-transfers.md#the-roofline), which reading in place does not spare the nodes. With a storage node killed 2.5 s into the job and started again, it took 7.6 s
against 6.8, and every output was right. No real shared file system was tried.
