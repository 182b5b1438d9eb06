# A notebook's function over the archive

## The problem

From Jupyter, a model that tried the product had to pickle its function into `env`, generate a TOML file, and fetch and unpickle the outputs. `Client.submit` of a dict raised "too many values to unpack".

## Dicts

A dict goes through the reader of campaign files, as a document with no lines. So every key, unit and refusal is the same, and an error names the key. Writing it out as TOML first
would have been shorter, but errors would then cite lines that nobody has seen.

## `map`

It is wholly the client's: a campaign with `function` and `send`. The cluster knows nothing of it, so `status`, `retry`, `redo` and steps apply as they are.

| question | choice | not chosen |
| --- | --- | --- |
| How does the function travel? | cloudpickle, which is itself sent along, so workers need nothing installed | Its source. That would suit any Python, but loses closures, helpers and imports from other cells |
| Which Python runs it? | The caller's `PATH`, as `sbatch` passes it on. Another minor version is refused before any byte code is loaded | The worker's `python3`, which is seldom the notebook's |
| What does it get? | Paths | The `task` of a `function`. `map(uproot.open...)` and any existing helper would then need a wrapper |
| What comes back? | A handle, at once | The results. Tape takes hours, and a notebook's kernel may not last |

A function with a typo is the common failure, and nobody cancels a campaign that they do not know of. So a map of which nothing has worked is cancelled when its error is raised, and any map may step aside.

Results are all fetched before the first is yielded. Yielding them as they commit would need a cursor over the ledger, which only destinations have.

The function was at first unpickled once for each process. A model that tested it wrote `hist.fill(...); return hist`, as a notebook does, and 16 files summed to 29. It is now unpickled for each task.
