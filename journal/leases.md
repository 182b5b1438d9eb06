# Staging for another engine

## The problem

To gain the tape scheduler, a collaboration had to give up its workflow engine. A model that tried the product with Snakemake found two workarounds.
Delivering copies of the inputs has no back-pressure: all 27 MB piled up beside a buffer of 12 MB. A task that copies its input and waits for an acknowledgement works, and holds a slot for each file.

## Options

Only the last was built.

| option | |
| --- | --- |
| HTTP calls to take, renew and commit leases, recorded in the catalog | Works from any language, with a named token, and survives the engine's restart. But it is a second kind of attempt, with its own expiry, failover, retries and way to store an output on two nodes, and each would have to be mixed with steps and redos again |
| The same calls, on a stand-in worker inside the leader | Reuses the core, but a failover loses every lease, and bytes would pass through a coordinator |
| **The client is a worker**, in a pool that only its campaign uses | No new record or message. A failover loses no lease, since the new leader learns them from the hello. The price is the worker's token, and leases that end with their process |

`external = true` is stored as the command `["{external}"]`, as `script` and `function` are. The client runs the worker's own `Worker`, with a runner that fetches the inputs and then waits for an answer.

## Where a lease is not an attempt

Three of the leader's guesses about workers would be wrong about an engine, and are off:

- **A slow attempt gets a duplicate.** An engine's job may wait for hours in its queue, and the duplicate would join the same queue.
- **A task whose workers keep dying is suspected, and then held.** The engine's process runs no task itself. After two crashes, all its leases would have been lent one at a time.
- **A task that outlasts five leaving workers is held.** A program that takes a few leases and leaves would have got those that it had only fetched held.

A lease's time limit runs from when it is taken, not from when it is fetched, since a loop may get to it much later.

A loop that is left closes its leases. Otherwise a notebook's cell that raised would keep them, and wait for ever for those same tasks when it is run again.

## Speed

These are single runs of 1,500 files of up to 50 kB, with one coordinator, on 16 cores that had a load of 90 to 130.

| | at first | reporting each answer at once |
| --- | --- | --- |
| a `commit`, in a loop over leases that were held for 4 s | 83 ms | 41 ms |
| all of them, taken and committed one by one | 52 s | 55 s |
| all of them, committed from 64 threads | 11 s | 15 s |

A worker with long tasks gathers its reports for 80 ms, which spares the leader and delays no slot. But `commit` waits for its verdict, so a loop paid that for each lease.
What is left is two stores and a log entry, each with its flush. The last row may be the price, or the higher load.

## A lease starts when it is taken

At first an attempt started as soon as the client fetched for it. A model that tested it paused a campaign, and was handed 15 more leases. Fetched leases are now attempts that have gone
ahead of their slots, which the worker already had. So a pause or a tripped breaker takes them back, and run times leave out their wait.

## A task table's datasets

An external campaign names no placeholder, so its table's column `dataset` was not kept, and a lease had the inventory's. It is now kept. The same test showed that a step with
`group_by = "dataset"` merged what the table called signal and background. Grouping by the column needs other labels in the former's index, and was not built. Such a step is refused.
