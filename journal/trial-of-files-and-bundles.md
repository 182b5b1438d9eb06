# A new tester's trial of files, bundles, folders and reductions

The tester was a model that had written none of this. It ran the mean from the manual alone, and read the source only afterwards.

## The mean

zstash 1.5.0 put 100,000 NetCDF files into 239 tars, 310 MB in all. A folder stood in for tape. The cap was 6.19 MB, which is 2%.
The cluster had three coordinators, three storage nodes and three slots. The function opened each file with xarray, 100 files to a task, under `map(reduce=)`.

| | |
| --- | --- |
| the sum, and the true sum | 3,321,530,854 both, over 12,800,000 values |
| the leader was killed, and stayed down | after 596 of 1,191 tasks |
| failed attempts | 0 |
| the most on the buffer's disks, sampled | 4.03 MB |
| left at the end | no staged file, and `audit` agreed |
| time | 506 s, one run, mostly at a load of over 100 on 32 cores |

The manual did not stop the tester. It had no example that joins members, xarray and `reduce`, and now has one.

## Where the features meet

*Held* means that the answer was right.

| | steps | redo | groups | restore | failover | `inventory correct` |
| --- | --- | --- | --- | --- | --- | --- |
| `ls`, `get` | held | held | held | **exit 5** | held | **false alarm** |
| fsspec, with xarray | held | held | held | held | held | old bytes for up to 60 s |
| Snakemake | held | held | held | held | held | **old bytes** |
| members | held | held | held | held, also to before the index | held | **old member** |
| folders | held | held | held | held | held | **the redo fails** |
| `reduce` | held | held | held | held | held | held |
| `map(reduce=)` | held | held | held | held | held | held |

Members also held with a trial, a sample, leases, `in_place`, `shared` and Snakemake.
A reduction exited with 7 whenever a task had been abandoned or its parent cancelled. After a restore it was held for intermediate outputs that were gone, and the redo that `why` named gave the right sum.

## The second tester's scenes

A second model filled the 13 cells that the first had not run. Its archive was 48 NetCDF files of 1.2 kB, and the cap was 16 files.
It compared every fetched file and every output with the archive. After each scene no campaign was under way, no file was staged, and `audit` agreed.
Most scenes ran once, on an overloaded machine, so they say nothing about speed or about rare races.

| scene | result |
| --- | --- |
| A `with_raw` step stood still and filled the buffer, while `ls`, `get`, xarray and Snakemake read its files | The readers waited at 13 files, and ended once the step went on |
| The same during a redo of the whole production | The readers waited at 15 files. The step ran all 48 tasks again |
| xarray and Snakemake, for a group with `--campaigns 1 --outputs 10B` | Both requests were queued with no file until the group's campaign was cancelled. `usage` gave the group 96 tasks |
| The leader was killed in the middle of both requests | Both went on |
| A restore to before Snakemake's request, at 10 files | Snakemake ended with the right output |
| A restore to the middle of both requests, at about 20 files | With the operator's token, both went on. With an owner's token, both failed with "the token of ann has been revoked", and a second run with a new token was right |
| A step, and a second `map`, on the output of `map(reduce=)` | Each read the one total |
| `inventory correct`, and the redo that it names | The total of `map(reduce=)`, and a step after it, went from 10 to 1010 |
| The same for a folder | `inventory outdated` advises a redo, which withdraws the old output and fails with `the folder has changed`. That failure is a known issue. A new campaign gave 1010 |

The tester's first check of the restore was wrong: it expected the step to end by itself. Six intermediate outputs had been removed since the backup, so `wait` exited with 3 and named `redo --missing-inputs`. After that redo all 48 outputs were right.

Two progress lines of fsspec misled, once each, and are not mended:

- Behind the step that stood still, the line blamed another reader: "it shares files with get-..., which cannot run".
- In a request that then ended well, the line said "nobody is taking its leases with client.leases('get-...')". A reader cannot act on that. Only this line has a test, in `tests/core/views/test_waiting_downloads.py`.

## What was mended

[Four wrong answers](bugs/members-and-copies-outlive-changes.md), and these:

- A `get` whose request a restore had forgotten ended with "it takes the worker's token". It now asks again.
- A correction raised `outputs_outdated` for every earlier `get` of the file, and advised a redo, which a `get` cannot have.
- `get` gave one file's cause for every file that failed.
- A mapped function's lazy xarray result committed, and raised `FileNotFoundError` in the notebook. The task now loads the result.

## Left as it is

- No glob of fsspec leads into a bundle, and `get` takes no members for a pattern that matches a plain file. The manual now says both.
- `usage` counts the whole bundle for each task: 1.55 GB for this archive of 310 MB.
- When a task far above a reduction was given up, `wait` advises `outputs` of the last round, which shows nothing amiss. `outputs --remainder` lists the task.
- A correction of a bundle also raises `outputs_outdated` for the campaign that indexed it.
