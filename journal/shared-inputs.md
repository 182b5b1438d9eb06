# Shared inputs with default settings

## The problem

Each task copied every cached input into its folder, and summed the copy. With three calibrations of 100 MB, a job took 4.7 times as long.
[A read-only mount](read-only-inputs.md) cured that only with `in_place`. As a default, it [gave wrong results](bugs/shared-input-writable-once.md), and it needs user namespaces.

The default must be indistinguishable from a fresh copy, whatever the command does.

## The options

| way | verdict |
| --- | --- |
| one inode for all tasks, by hard link, with a check afterwards | `gunzip -k` refuses a second link, and `tar` fails when another task changes the ctime |
| one inode, behind a link to its folder | `find` and `tar` do not follow the link, and say nothing. Tasks would see each other's locks and writes until they were voided. Not built |
| an overlay | `ln` and `rename` out of it fail. It needs user namespaces, so a second design would be needed too. Not built |
| a reflink | tmpfs and ext4 have none. Not built |
| **pass each private copy on, if it is untouched** | Chosen. A task has an ordinary file that nobody else has, as before |

## What proves a copy untouched

| evidence | verdict |
| --- | --- |
| size, mtime and ctime | **Wrong.** On a tmpfs, `m[0] += 1` on a shared mapping changes none of them. A write with `touch -r` afterwards also hides within one tick of the clock |
| a sum for each task | 13 CPU-ms for 100 MB, which is more than a short task. It misses a further link, and a process that keeps the file open |
| a lease held during the task | A writer that opens with `O_NONBLOCK`, as `touch` and `truncate` do, would fail |
| **a one-shot inotify watch, and a lease for an instant** | Chosen |

The watch ends at the first write, close of a writable descriptor, or change of attributes or links. `inotify_add_watch` on the path returns the old number only for the same inode with its watch alive. So one call checks both, and no event has to be parsed.
The write lease is granted only if no other descriptor or mapping of the file exists. That matters for a function whose process keeps a calibration open from its first task: another task's writes must not reach it.

The worker holds the one inotify instance, since a user has only 128 and a worker has many shepherds.

An attempt takes its copies when it gets its slot, and not when it begins to fetch. Otherwise a worker would need up to 2.5 copies for each slot.

## What is weaker than a new copy

Rot that leaves no event is found within 30 s, and not at the next task's start. A task of 30 s had the same exposure before.
