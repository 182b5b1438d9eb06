# Upgrading without a stop

Every upgrade so far ended all pilots and running tasks, because any change to a shape raised the protocol's number.

## What makes two releases compatible

No code reads or writes an old version. Three facts do the work.

1. msgspec ignores a field that it does not know, at the end of an array or anywhere in a map. So a message may gain a field with a default.
2. A link drops a message whose tag no class here has. That costs nothing until a frame fails to decode. A known message from the wrong speaker is still refused.
3. The catalog has a level. A later release marks each stored addition with its level, and `Context.record` refuses a marked record or field until `upgrade finish` has raised the level.

The test on the pinned shapes now allows exactly those additions.

| option | verdict |
| --- | --- |
| Raise `files.FORMAT` at `finish` | That number is stamped on every frame, folder and backup, by each node for itself. All would have to learn the cluster's level before they write. A second number, only in the catalog, needs none of that |
| Old coordinators skip records that they do not know | Their catalogs would differ from the leader's, and one of them leads next |
| `omit_defaults` on the shapes that refuse unknown fields | It changes today's JSON, and makes stored data depend on defaults. A new field there defaults to `UNSET` instead |
| Check every record against the pinned shapes while upgrading | The product would carry the pins. A mark on the addition says the same |

What still takes a stop: a change to a storage node's or the log's own files, a new value of a `Literal` that an earlier release decodes, and any removal. The test says so when it happens.
A relay passes workers' messages on inside another message, where an unknown tag is not dropped. So a worker's news must go in a field. No test enforces that.

## Measured

`python -m bench.rolling_upgrade` rolls seven nodes to a build with a new record, message, campaign key and two fields, with TLS, under 16 slots of 0.2 s tasks.
The longest gap in commits was 0.25 s, at the leader's restart, with no failure. The machine was loaded by other work. The target was 5 s.
A storage node's restart cost at most 0.13 s. With only two storage nodes, commits would wait for the whole restart, since an output needs two.

## What went wrong

The test first went by `carousel status` to see that a node was back. That answer can be a second old, so `finish` met a coordinator that was still starting, and rightly refused. The manual and the test now go by `/readyz`.

The test once counted 602 starts of 600 tasks, and not in the next runs. It ends by making tasks quick, which turns those that still sleep into stragglers, and stragglers get duplicates. That is the likely cause, but it was not shown. The count is now taken after the last restart and before that switch.
