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
