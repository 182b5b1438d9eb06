# Registering with Rucio

## The problem

A model that played a production manager had to feed Rucio with an example script. The script replayed the manifests' events, and kept a cursor and the registered names in a local file.
It had stopped for good at a `collect`, since its test used a mock that allowed a call which Rucio refuses. It registered no events or parents, and knew one dataset only.
A lost local file, or a restore that refused the cursor, meant a new dataset.

## The options

| Option | For | Against |
| --- | --- | --- |
| The leader registers, with a cursor in the catalog | An alarm when it falls behind | The coordinators need Rucio's client and an admin's credentials. A foreign server's outages enter the core |
| A command that replays events from a local cursor | Each pass costs only the news | The state can be lost. Two runs with different cursors undo each other: the slower attaches what the faster has detached |
| **A command that compares what stands with what Rucio lists** | No state. A kill, a second run and a restore need no code of their own | A pass with news downloads the whole manifest, and a new run reads all manifests and lists every dataset |

Only the third was built. Three rules make it safe beside a second run:

- It detaches only files that it knows to be superseded, and never a file merely because it does not know it.
- It reads the manifests again after each pass. If it has attached something stale, its next pass detaches that.
- It reads the campaign's status before the manifests, so a dataset is closed only when the last delivery has been seen.

## What the real server showed

- Rucio has no call for a file's parents. They go into JSON metadata, which the server does not support on SQLite. So the tests run Rucio on PostgreSQL, which starts in about 12 s.
- `add_replicas` skips replicas that exist, and sets metadata only when it creates a file. So events and parents go with that call, and a kill cannot leave a file without them.
- A file can be in a dataset and have no replica at this RSE, if another run serves another route. So a pass lists both.
- Stock permissions let no account delete a replica. The state `BEING_DELETED` hides it, and leaves it to the reaper.

`tests/client/test_registration.py` ends a run after each kind of change, and starts two runs at once.

## Not measured

The largest campaign that was registered had four outputs. Memory and the time of a pass grow with the campaign, and nobody has measured how fast.
With millions of outputs, the manifest needs a cursor of its own. Rucio's daemons were not run, so a replica that a rule still locks was never collected.

## A destination that moves within one RSE

After `amend --destination`, Rucio kept the files' old paths, and `register` said nothing. The files are still there, since a move removes nothing. But an owner who then cleared the old place left Rucio with dead replicas.

The first cure sent `path` with `update_replicas_states`, which Rucio's core accepts. The real server's schema refuses that key, so no client can move a replica.
Marking the replica `BEING_DELETED` and adding it again would have the reaper remove a file, and must wait for the reaper. So `register` now counts such files on every run, and says that the earlier destination must stay.
