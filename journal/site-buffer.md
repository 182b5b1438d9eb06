# The site's own disk as the buffer

## The problem

A site with a disk pool wrote each byte there, again in our buffer, and again in a worker's scratch. That is 2.3 hops, and a second 400 TB to buy.
A prototype that hard-linked the site's files into the buffer halved the CPU. Its rate barely rose, since it left half of the cores idle.

## Who holds the file

| way | verdict |
| --- | --- |
| the tape service keeps every hold until the last commit | It would poll and record 200,000 holds or more, and need a second protocol for safe deletes. Not built |
| a hard link on the node | It needs the same file system, and changes the archive's `ctime`. The node's `utime` and `truncate` would reach the archive |
| a symbolic link on the node | Those calls follow it. One missed branch, or an older release, would empty an archived file |
| counts of holders in a folder on the site's disk | It needs write access there, and a dead node's mark blocks the release for ever. Not built |
| **a small file with the path: a pin** | Chosen |

A pin has a copy's usual name and states. So the share, the listing, the two-step delete, barriers and restarts are the same code, and the scheduler cannot tell the difference.
`PinBuffer` changes only where the bytes are, and what an unlink means. A node never opens a site's file for writing.

## Who releases it

The node does, between the leader's second word and the pin's unlink. So the room returns only when the site has let go, and a new claim waits for the release as it does for any delete.

Two pins can name one file: after a move, as a mirror, or when a node returns whose files were pinned elsewhere meanwhile. Deleting the spare must not release the file.
Only the leader knows that another copy counts, so `Delete` has the flag `spare`. That is the core's whole part.

The gateway takes a hold off its record *before* it has a node pin the file. Otherwise a restarted gateway would release a file that tasks claim.
The price is that a crash at that moment can leave an unclaimed file online. Asking all nodes about each inherited hold would close that gap, and was not built.

A node cannot tell whether we brought a file online: after a node's loss, our own files are online already. So every pinned file is released.

## Early eviction

Lustre and HPSS leave a stub with the same inode and size, and a read recalls it at once, out of tape order. The only trace in `stat` is the count of blocks.
A compressed or sparse file has few blocks too, so the node asks `poll_command` before it gives a copy up. A worker compares the same test before and after the task.

The node looks when a task asks for the file. Polling all pins would find an eviction sooner, at the cost of 200,000 questions a round.

## Why tasks still need `in_place`

A read-only input [changes the result](bugs/shared-input-writable-once.md) of a command that writes to its input and ignores the error. Where the buffer lies must not change results.
So the site's disk is read-only for every task, and only a campaign with `in_place` is given paths there.
