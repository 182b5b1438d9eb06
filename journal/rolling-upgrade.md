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

## Under the checker's faults

The lab part `rolling` rolls the later build out, back and out again, and then finishes, under the checker's load with productions. Leaders of both releases are killed, paused, cut off, powered off and wiped meanwhile.

Three first tries gave no verdict: on a machine with a load of 150 to 290, the lab lost its leaders with no fault. The run below had four cores of that machine.

| seed 1 | |
| --- | --- |
| work | 14,322 commits in 194 campaigns, and 24 productions |
| wrong or lost outputs, ended pilots | none |
| longest gap in commits, at a plain restart | 4.8 s, at a leader's. Every other was at most 2.6 s |
| longest gap, with a fault of the leader | 4.9 s |
| the new record before `finish`; `finish` beside an earlier, a cut-off or a paused coordinator; going back after `finish` | each refused, with its cause |
| `no_repeats` | **broken 8 times** |
| `no_rereads` | **broken once** |

In each of the eight repeats, one leader started both attempts, and the first attempt won. So no failover lost an attempt. The likely cause is that a starved worker made the first attempt a straggler, but that was not shown.
The further copy was a third copy of the much-read file, where the checker allows two. Tape had read that file only once. Its cause was not found. The part has not run on a quiet machine.

Seed 2 played the whole schedule, but was stopped before its outputs were checked. No pilot ended, and every refusal was clear. Three tasks ran twice, each under one leader.
The longest gap at a plain restart was 4.0 s. **One gap was 5.9 s, over the target:** the leader was cut off while a storage node restarted.

Seed 3 ran to its end at a load of 45 to 80, with 16,390 commits. Every check held but `resumes`: gaps were 6.1 s with the leader cut off, 5.2 s with the leader paused, and **5.4 s at a plain restart of the leader**.

The earlier release's `restore` accepts a backup from after `finish`, since it does not read the catalog. The later release then starts from that restore. A backup from before `finish` can be restored and run by the earlier release.

## From 0.5.0, by hand

| scene | result |
| --- | --- |
| tasks with three inputs, steps, `with_raw`, a redo half-way and two destinations, upgraded with 54 files staged | All outputs were right. No staged file was read again, and no file twice |
| the same, but the new release restores a backup of 0.5.0, twice | The outputs were right, and no staged file was read again. Once, four intermediate outputs had been removed since the backup. Their step was held, and `why` named the redo |
| `map`, `function`, `send`, an open, a paused and a held campaign, and a group | All results were right. A running `python ... \| head` began to fail, as the changelog says. A `pause` from 0.5.0 shows no name or reason |
| `cap` and `pool add`, then a failover, then a restore from before both | Both outlasted the failover. The restore took both back, and the buffer shrank to the old cap as files were released |

One restore said that too few witnesses had answered, although all had been started: `carousel up s1 s2 s3` returned before the nodes listened. It now waits for them.
