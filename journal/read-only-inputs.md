# Shared inputs as read-only regular files

## The problem

Two problems have one answer.

- With `in_place`, an input was a symbolic link. So `tar` [committed a link in place of the bytes](bugs/in-place-archives-a-link.md).
- Each task copied every cached input into its folder, and summed the copy. With three calibrations of 100 MB, a job took 4.7 times as long.

## The options

| way | verdict |
| --- | --- |
| a copy | Always right, and kept for workers that make no mounts. 100 MB cost 169 CPU-ms with the sum |
| a hard link alone | The command has the worker's user, and can write to it |
| a reflink | tmpfs, ext4 and most shared file systems have none. Not built |
| an overlay | Commands could go on writing to shared inputs. It needs Linux 5.11 without root, and does not take a scratch on NFS. Not built, and not measured |
| a bind mount over an empty file | A process outside the namespace, such as Docker's daemon, would read an empty input with no error. Not built |
| a bind mount over a socket or a link | A folder's listing gives the type of what lies under a mount, so `find -type f` would miss the input. Not built |
| **a bind mount over a link that is right by itself** | Chosen |

A cached file is hard-linked into the task's folder, and mounted over itself. So an eviction disturbs no task, and a shepherd that takes an attempt over knows such an input by its count of links.

A staged copy may be on another file system, so it is a symbolic link. The shepherd builds a second `in` folder, with an empty file for each such link, and mounts that folder over the first. It then mounts each copy over its empty file. One unmount removes them all. Outside the namespace, the symbolic links still show.

**Each mount is made from a source that is read-only already.** A function's process in a container outlives its task, so it gets later mounts by propagation. A remount does not propagate, and would have left the container's mount writable.
The buffer is read-only anyway. For the cache, the shepherd mounts the scratch a second time, read-only. Apptainer passes the mounts on, which two tests check.

## Which inputs are read-only

The leader marks a file as worth caching when eight tasks of any campaigns have yet to read it. If all such files were read-only, `gunzip {input}` would fail whenever other people asked for the same dataset.
So a cached file is read-only only once a second task of the *same campaign* reads it on that worker, or if the campaign has `in_place`. That follows from the campaign's own file, and needs no new message.

This is a break. A command that changes a shared calibration now fails, with the kernel's error.

Under a load of 46, a mount and its unmount took 1.0 ms, of which 0.17 was CPU. A copy with its sum took 0.19 ms for 64 KiB, and 1.5 ms for 1 MiB. So files of up to 1 MiB are still copied.

## The guards

| case | rule |
| --- | --- |
| The disk loses a write to the cache | The worker fsyncs the file once. Otherwise the kernel would tell only one of its readers |
| The file is changed, replaced or removed between tasks | Its size, inode or time of change differs, so it is summed. A wrong file is fetched again |
| It is changed during a task | The same three are compared afterwards, and the attempt does not count |
| It rots, with no trace in the inode | Each shepherd sums it again after 100 times as long as its last sum took. That costs at most 1%. **Tasks may read the rot until then**, for some seconds with 100 MB. A private copy was checked for each task |

Staged copies that are read in place have the same rule. The inode's `ctime` is no longer compared, since each hard link changes it.

## What it gains and costs

Log-normal inputs of about 3 MB, 1.5 GB in all, with 4 slots on tmpfs. The versions ran in turn, with three seeds, on a 32-core EPYC VM under a load of 30 to 45. Trust the CPU times more than the seconds.

| | seconds | the worker's CPU-seconds |
| --- | --- | --- |
| three calibrations of 100 MB, copied | 20.2, 19.0, 13.9 | 109, 108, 106 |
| the same, mounted | 7.4, 6.4, 6.5 | **25, 25, 24** |
| no calibrations | 3.9, 4.3, 7.0 | 16, 16, 16 |

The rest of the gap was not profiled. It includes the first fetch, the first task's copies, and each shepherd's sums.

`in_place` became dearer for short tasks. With 1,412 tasks of 0.4 MB, the worker took 27.1, 25.8 and 24.8 CPU-seconds, against 25.2, 25.3 and 24.3 with symbolic links.
The job took 12.9, 8.9 and 6.4 s, against 7.3, 7.3 and 6.2. An unmount waits for a grace period of the kernel, which is the likely cause on a busy machine. It was not measured on a quiet one.

A step's `shared` files come as outputs, which the worker does not cache. They are still fetched for each task.
