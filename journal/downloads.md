# Downloads: the client is its request's only worker

## The problem

To get one file in 0.5.0 took a campaign with `cp`, a worker, two copies in the output area, a fetch and a delete. Leases needed the worker's token, and made 50 commits a second.

## Options

| Option | For | Against |
| --- | --- | --- |
| Hide the `cp` campaign | No change in the cluster | It needs a worker, moves each byte four times, and stops when the group's output area is full |
| Leases as they were | They exist | The worker's token, and a receipt stored twice for each file. A new leader lends nothing for 15 s |
| New HTTP calls to take and release staged files | Plain access rules | A second dispatcher. Steering and forecasts count slots and attempts, and would see none |
| **A worker's link with the person's token, and commits with no output** | Order, shares, the cap, failovers and bad copies need no new code | The link must be fenced in |

Only the last was built. The leader lets such a link greet only for its owner's download, and report only on that. It drops the link's complaints of storage nodes, since a laptop's firewall says nothing about them.
A download's tasks count as committed with their outputs deleted, a state that every other part knew already.

The leader cancels a download that has had no link for the workers' grace. A client that finds its request cancelled with no signed decision asks again, so a closed laptop loses only time.

## fsspec, xarray and Snakemake

- **Which files belong together.** Ordering all that the last `glob` returned would recall an archive for someone who only looked. So a URL's own pattern goes into the file system's options, and opening one of its files orders the rest.
- **xarray takes no unopened fsspec file**, not even a local one. Patching fsspec's class would have changed every other file system, so a small xarray engine takes ours.
- **fsspec's `exists` and `isfile` swallow every error.** During an outage a glob would have come back short, so ours raise.
- **Snakemake asks for a job's inputs only as it starts the job.** Its `inventory` call sees every input, but also those of jobs that need not run: a rerun of 3 jobs in 120 would recall 120 files.
  The plug-in therefore takes the list of unfinished jobs from its caller's workflow. That is outside the plug-in interface, so a test with the real Snakemake counts the requests.
- Jobs run in Snakemake's order, so the local disk must hold all the inputs. Only a scheduler plug-in could run them in tape order.

## Speed

`bench/get.py`, on 32 quiet cores with TLS, three coordinators, tape that takes no time, and all files in memory. Each figure is one run, with the command's start of about 1 s.

| | 0.5.0 | now | one `cp -r` |
| --- | --- | --- | --- |
| `get`, 20,000 files of 4 kB, four buffers, files/s | | 4,192, 3,872, 5,370 | 29,000 to 46,000 |
| `get`, 5,000 of 0.5 MB, four buffers, files/s | | 345, 496 | 2,300, 3,300 |
| `get`, 4 of 2 GB, GB/s | | 1.5, 1.3, 2.9 | 0.25, 1.5, 1.7 |
| leases, 1,500 of 4 kB, commits/s | 49, 46, 43 | 207, 186, 209 with `commit_later` | |
| `fetch` of those outputs, files/s | 823, 582, 830 | 906, 1,017, 1,019 | |

The first run of the 0.5 MB files has no figure: the whole series met its limit of 170 s there, after a `cp` that took seven times as long as later. It was not seen whether that `get` was slow or stuck.

The following were measured on a machine with a load of 50 to 75, and so are rough.

| Change | Gain by itself |
| --- | --- |
| Hold 1,000 small files at a time, not 128 | 20,000 files in 5.9 s, from 7.6 |
| No `Path` and no template for a plain name | 4.2 s, from 5.9 |
| `commit_later` | 400 commits/s from 50, with 6,000 files |
| One thread removes leases' folders, and one job both flushes and hashes | 450 to 510, from 400 |
| `fetch` gives its threads parts, not single outputs | 1,300 files/s, from 970 |
| 32 files of 0.5 MB to a stream (`bench/alternatives/get-batched-copies.patch`) | 930 files/s from 590 if they are staged, but only 6.4 to 7.0 s from 7.6 from tape. Not taken |

What stands in the way:

- **Small files** cost the client's one loop about 0.2 ms each, and the leader 0.13 ms. So a client with no cost at all would gain less than twice. A real drive gives far fewer.
- **Files of 0.5 MB** are the worst gap: a sixth of `cp`. The fetching threads spent four tenths of their time waiting for a stream's first reply, yet batches gained little. The cause was not found.
- **One `commit` at a time** stays at 50 a second, since the leader leaves 20 ms between appends. That was the whole of the leases' limit, and not their disk or the storage nodes.
- With a folder as tape, the tape service spends 1 ms of its one core on each small file, and `get` makes 1,000 a second.

## A test that counted the machine's load

`test_shuffled_names_are_read_once_each_and_several_to_a_mount` failed now and then, with 43 to 85 mounts against a limit of 48. The code from before the native fetches did the same.
Its library ran 5,000 times too fast, so a mount took 18 ms, and the client freed room more slowly than that on a busy machine. The drives then moved on.
At 500 times, four runs at a load of 80 took 11 to 13 mounts. The limit is unchanged.

The slower library then showed a real bug, which the native fetches had brought. A program that ended while a file was on its way hung for ever.
`weakref.finalize` also runs at exit, and it closed the pipe of the transfers' outcomes before the exit handler that cancels the request. Those finalizers no longer run at exit.
