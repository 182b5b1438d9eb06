# Whole results: one dataset, whole groups, every input, every pattern

## The problem

[Seven wrong results with exit 0](bugs/groups-gave-wrong-results.md) had one thing in common. A default filled a gap in what the user had written, and nothing said so.
Each contract below replaces such a default by a refusal at submission where the facts are known, and by a hold with a remedy where they are not.

## A task's dataset

`core/catalog/task_datasets.py` is the one place that answers. A table's column `dataset` is always stored, and steps and remainders go by it.

| For tasks that span datasets | Verdict |
| --- | --- |
| Always end a task where the dataset changes | This was the first plan, and the obvious one. But `files = ["*"]` with a large `files_per_task` is how one sums a few folders in one task. It would silently become several partial sums, which is the next bug on the list. A list of pairs from two folders would fall apart. |
| End it only if the command names `{dataset}` | A step may be submitted weeks later, so its parent cannot know. |
| **Never regroup unasked. Refuse `{dataset}` and joins by dataset** | Chosen. `group_by = "dataset"` beside a limit asks for the cut. |

A task list does not say which inputs are shared. So the submission records `unmixed` where it knows. Elsewhere, a further file that several tasks read, and that leads none, counts as shared.
That keeps tables of a frame and its calibration working, and serves for lists that 0.5.0 stored. It misses a table of all pairs between two datasets, which cannot be told from that case.

The column is not made a placeholder unless it is named. As a placeholder it would have become a keyword argument of every mapped function, and a table with an empty cell would have been refused for no gain.

Reading a table of 2 million rows with such a column took 0.7 s of CPU before. Agreeing each task's rows by a window function made that 3.0 s. A check by runs now settles the usual case, at a cost that is within the noise: 0.4 to 0.8 s for either release.

Freezing the inventory's dataset at submission was not tried. Deliveries follow a renamed dataset today, and that would have changed their paths. So a later correction can still put one task's files in two datasets.

## Whole groups

| For a group that one task cannot take | Verdict |
| --- | --- |
| Cut it, and say so | Under cron nobody reads it, and the exit code is still 0. |
| Form the parts as deferred tasks, which `retry` runs | People run `retry` without reading why. A lack of room that passes would also have cut the group for good. |
| Form one oversized task, and hold it | Its record would list up to 20 million outputs. |
| **Form no task, and derive the hold** | Chosen. It needs no record, a new leader finds it again, and it ends by itself with more room or a redo. |

`amend --files-per-task` is the owner's leave to cut. Without it the remedy would have been to cancel the step.

The first version left the parent's pacing alone. But pacing discounted unclaimed outputs only once no group was waiting, which a cut used to bring about. A whole group now counts like a redo's task that waits for its inputs.

**Cost.** Groups of several datasets can fill the room together although each would fit alone. The step is then held, where it used to go on with partial results.

## Every input

`protocol/arity.py` records how many inputs of its own a task has, and whether further ones follow. Commands are checked against that number. It now covers task tables and `with_raw`, which
[the first guard](bugs/input-reads-only-the-first.md) left out because a program may find a file beside its input. Such a program writes `{input0}`.

| For a function | Verdict |
| --- | --- |
| `task.input` raises in a group | It would fail right programs that name their output after `task.input`, in running campaigns too. |
| Fail if `task.inputs` was never read | It passes `task.input` with `task.inputs[-1]` for a calibration. |
| **Count the inputs that the call took, and fail after it** | Chosen. It is the rule for commands. Tasks with one input get a plain list. |

An external engine's lease has the same check, when it commits.

## Every pattern

The inventory had a narrow syntax of sets, and steps and routes had that of `fnmatch`. The latter was kept, since it is a superset and has an escape. `[^x]` is refused and not read as in Bash, so stored steps and routes keep their meaning.
Stored patterns of open campaigns are converted when they are used. One translation serves Python's engine and that of Polars, and a test compares both with `fnmatch` on 1,500 random patterns.

To refuse an unmatched pattern at every submission would be wrong: it may match only outputs that are yet to come. So it is refused if the parent has ended, and is otherwise checked at the parent's end.
A record of the matches was planned. A search of the ledger needs none, follows redos, and serves steps with `with_raw` too. It reads the whole ledger of the parent only if a pattern is rare or misspelt.

## Campaigns of 0.5.0

`Declared.strict_inputs` tells them apart. Their steps keep the inventory's datasets, so no delivered path moves, and their patterns need not match. A step that has cut a group already goes on cutting, and `why` says so at its end.
Ten half-finished campaigns and steps, made by 0.5.0 to meet each of these rules, ended on a real cluster with the results that 0.5.0 would have given.
