# A folder as one input

A model that tried the product as a climate user could not open a Zarr store. Its files arrived as `in/0/0`, `in/1/zarr.json` and so on,
and a task could have only 1,000 inputs.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Keep the tree for any task's inputs | It moves the inputs of every existing campaign, and a command could still not name the folder. |
| The core knows a folder as one file | A folder lies on many cartridges and nodes, and other campaigns read its files one by one. Claims and copies would need a second form. |
| Send the worker only the folder's name, and let it ask for the files | It needs a new request that must agree with the attempt through a failover. A list of 200,000 files fits one frame even with the longest numbers, which a test checks. |
| **The task lists all the files, and has the folder's name** | Chosen. Claims, redos, trials and backups need no change. |

`Arity.folders` marks such a campaign. The manifest and a remainder name the folder, and not its files.

## Never part of a folder

Zarr reads a missing chunk as its fill value, so a part of a store gives a wrong mean and no error.

- A retired file makes its folder unfit, unless `optional_files` names the file.
- The list is fixed at submission. A file that is only added leaves the old files consistent. But appending to a store also rewrites `zarr.json`,
  and a correction makes tasks read the new bytes. New metadata with the old list of chunks is the wrong mean again. So a task fails once any
  file of its folder has been corrected. That is stricter than needed: the leader would have to search the inventory at dispatch to know whether the folder has also grown.
- The worker counts the files in the tree before the program starts, since some disks take `T` and `t` for one name.

## The leader's steps

The guess was that dispatch and the frame would be the trouble. It was the steering, which was written for tasks of a few inputs.
With the limit merely lifted, a client waited 14 s for the leader of a real cluster. The leader's lease is 2.6 s.
These are CPU times of single steps in virtual time, on a loaded machine, from one run each.

| Cause | Before | Change | After |
| --- | --- | --- | --- |
| Opening a task looked up each file's readers, and pinned and unpinned each file | 0.14 s at 10,000 files | Adjoining files with the same readers share one `Claimants`, and are booked with arrays | 0.03 s |
| The same, when a second campaign reads the folder | 0.09 s at 8,000, after the change above | No pin for tasks that open together | 0.08 s at 16,000 |
| After a failover, each lost read weighed its whole task again | 3.9 s at 10,000, and quadratic | Once for each task | no longer among the long steps |

Five more changes followed from reading the code or a profile, and were not timed alone. A refusal is kept for the step, since a sweep asks at each file.
A step opens further folders only up to 16,384 files, and hands out about 32,000. A commit releases a folder in portions. `Readers.of` splits many files with arrays.

`python -m bench.folder_steps 100000` now has a longest step of 0.27 s with one campaign, and 0.44 s with two and a failover.
Opening is still one step, at 3 to 4 µs a file, since the books are Python dicts by file. To open a task over several steps would need a state
between unopened and open in the proof against gridlock. That was not tried.

The seeded trials also ran with the bound set to 1, so that each task of several inputs took these paths: seeds 0, 1 and 4 to 29 passed.

## A livelock that any 10,000 small files could meet

One run stopped at 32,000 files. The tape service ended a visit once the site had all its files on disk, with up to 10,000 copies still queued.
The leader gives up a read 15 s after its visit's end. On a loaded machine the queue took longer, so the leader deleted those copies and ordered them again,
behind the old ones. From then on each copy was refused as `removed already`. Wrong guesses were a full disk, and the steering cutting its own visits.
Now a visit that has had over 256 copies under way ends only after the last.

## 100,000 files of 4 kB

`python -m bench.folders`, with three coordinators, TLS and all files in memory. It is one run, at a load of about 65 on 32 cores, so trust only the ratios.
The roofline of a stage that writes each file once is `cp -r`, which took 3.7 s in that run.

| Stage | Seconds | Times `cp -r` | Longest wait for the leader |
| --- | --- | --- | --- |
| Submission | 3.2 | | not measured |
| From the archive's folder to the buffer, and dispatch | 106 | 29 | 0.35 s |
| From the buffer to the task's tree | 18.7 | 5 | 0.09 s |
| The command, which reads all files, and the commit | 3.8 | | 0.15 s |
| Release | 3.1 | | 0.14 s |

Both transfers are far from the roofline, and neither was made faster. The tape service is one Python process, and in a profile the largest part of its time
went to checking that each file's path is not among the cluster's own. The worker fetches small files on its event loop, 16 at a time.
The shepherds' streams of 32 files would be the next thing to try there.
