# Shared inputs as read-only regular files

*A cached file is now mounted only with `in_place`, and has no hard link: see [the last section](#what-a-model-tester-found).*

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

A step's `shared` files are cached like any others.

## What a model tester found

It ran 16 small commands on a shared input of 1.5 to 2.1 MB, with 24 tasks each, on real processes. **The rule for which inputs are read-only was wrong.**

| command | got |
| --- | --- |
| `sh -c 'echo "gain 2" >> calib; use calib'` | [1 result of one kind and 23 of another](bugs/shared-input-writable-once.md), and `wait` exited with 0 |
| `gunzip`, `sed -i`, `ln`, `mv`, `chmod`, and `>>` in a `script` | The first task committed, and the other 23 failed. A trial of under eight tasks has no cached file |
| `gunzip -k`, `bunzip2 -k` | The same, though they only read. They refuse a file with a second hard link |
| `tar` | 1 of 24 failed. Each task's hard link changed the file's `ctime` under the other tasks |

| option | verdict |
| --- | --- |
| Mount for the first task too | A small trial and a worker with no mounts still differ. A script of 0.5.0 that ignores a failed write would silently change its result |
| Mount once a task has left its copy unchanged | A guess: a later task may write |
| **Mount only with `in_place`** | Chosen. That key already declares that the command only reads. The default is right for every command, and is no break |
| Pass each private copy on to the next task, if its time of last write and its sum are unchanged | Not built. It needs no mount and no declaration. Summing 100 MB took 13 CPU-ms, against 72 for the copy with its sum. It is the next thing to try for the default |

**The default lost the gain,** until [private copies were passed on](shared-inputs.md). A worker that saw no buffer ran 200 tasks with three calibrations of 100 MB, on 4 slots, under a load of about 65:

| | seconds | the worker's CPU-seconds |
| --- | --- | --- |
| default | 17.6, 12.8, 12.3 | 50, 45, 41 |
| `in_place` | 5.4, 4.5, 5.4 | 7.4, 5.3, 5.9 |

Two more changes went with that.

- A cached file is a symbolic link under its mount, as a staged copy is. So it has one link and a steady `ctime`, which is compared again. The cache keeps the file until the attempt ends.
- Only the folders that have a linked input are covered, and each file in them is mounted. Before, every copied input of the task got a second hard link.

A third change was taken back: with `in_place`, an attempt failed if it wrote to a copied input. The checker's payload does just that, to show that it harms no other task, and 0.5.0 allowed it.
So a command that declares `in_place`, writes to an input and ignores the error still gives one result with a copy and another with a mount, as in 0.5.0.

**What held.** Four campaigns of 150 tasks, commands and functions, ran with and without `in_place`. Each node was killed in turn, the calibration was corrected, and its node was drained.
All 600 results had the right bytes, `outdated` listed exactly those from the old calibration, and no mount stayed behind.
