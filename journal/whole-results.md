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
That keeps tables of a frame and its calibration working, and serves for lists that 0.5.0 stored. It missed a table of all pairs between two datasets, so [the rule was narrowed](#a-second-reading).

The column is not made a placeholder unless it is named. As a placeholder it would have become a keyword argument of every mapped function, and a table with an empty cell would have been refused for no gain.

Reading a table of 2 million rows with such a column took 0.7 s of CPU before. Agreeing each task's rows by a window function made that 3.0 s. A check by runs now settles the usual case, at a cost that is within the noise: 0.4 to 0.8 s for either release.

Freezing the inventory's dataset at submission was not tried. Deliveries follow a renamed dataset today, and that would have changed their paths. So a later correction could still put one task's files in two datasets, until [a second reading](#a-second-reading).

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

## A second reading

A model tester that had not written this code tried it on real processes for 30 minutes.

**What held.**

- Of 259 random productions, 180 ran, through 55 failovers and 86 redos. Each gave whole results of one dataset. The other 79 were refused, and each of those mixed datasets.
- A hold for room ended with the right sum in all 7 shapes: after a failover, a redo and a restore, and with `drop`, a second step, a chain and an open parent. A hold for 1,040 files lasted through a failover and a restore.
- The 9 campaigns with `[inputs]` in the manual and examples of 0.5.0 passed the check of commands. Five half-finished campaigns of 0.5.0 ended, and took repeats, new steps and a redo.
- Remainders of campaigns and of steps kept a table's datasets.
- Of 12 functions that read `task.inputs` in different ways, none failed wrongly. A function that uses `task.input` and reads the others from `$CAROUSEL_INPUTS_FILE` does fail. One that read only `$CAROUSEL_INPUT` passed, [which has since ended](#the-variable-of-the-first-input).

**What it found.** [Seven more wrong results with exit 0](bugs/groups-gave-wrong-results.md#found-by-a-second-reading) are fixed. Most needed no choice. These did:

| For a file whose dataset is corrected | Verdict |
| --- | --- |
| Follow the inventory, and raise an alarm | A redo keeps a step's tasks, so the alarm would have no remedy. |
| Store a column `dataset` with every task list | It costs a column of 20 million rows. A later step could never use the correction. |
| **Each campaign and step records the edition of the inventory's datasets** | Chosen. The catalog kept the editions already, so it costs one number, and one for each batch of an open campaign after a correction. A later step is refused if the correction has split what an earlier task joined. |

The check of earlier steps is coarse: any split of a dataset that a step has joined counts. For steps of 0.5.0, even a split from before their submission counts, since they have no edition.

| For a table's further file of another dataset | Verdict |
| --- | --- |
| It is shared if several tasks read it | This passed all pairs. |
| It is never shared | This would refuse a remainder that lists its one calibration. |
| **It is shared if every task reads it** | Chosen. That is what a fixed `shared` means. A table with a calibration for each night now needs the column `dataset`. Lists of 0.5.0 keep the first rule, since they do not say what `shared` added. |

A route's pattern is struck off as manifests list files, and the first match is a record. A search of the ledger, as for steps, would have had to read every ended campaign again under each leader.
The campaign ends with exit 7 and is not held, since its files are safe and nothing waits for it.

**Left open.** Interleaved groups are still held: six datasets of four outputs were held when interleaved, and ended when each lay together.

## No task before each pattern has matched

The check at the parent's end came too late. With `with_raw`, 7 of 8 results had been delivered without the misspelt pattern's files before `wait` exited with 3.

Until the parent ends, a misspelt pattern and a rare one look the same: the outputs so far can be equal, and only a later output tells them apart. So a step must wait for both or run for both, unless its owner says which it is.

| option | verdict |
| --- | --- |
| Run, and check at the end | The earlier rule. It delivers wrong results |
| Run, but deliver nothing until each pattern has matched | The results still count as committed, later steps read them, and intermediate inputs are deleted. The work is wasted too |
| Demand a match in each output | It refuses a pattern that rightly matches in only some outputs |
| Wait for the first N outputs, and then run | Any N is wrong for some rare pattern, in silence |
| **Run nothing until each pattern has matched once. The owner can call a pattern optional** | Chosen |

Only the first and last rows were built. A parent whose first output has all the files costs its step no wait.

**Cost.** A rare pattern that is not in `optional_files` delays the step until its first match. If the parent is paced, or the step keeps raw files, the room may run out first. Both are then `held`, and `why` gives the one command that ends the hold.
Each new leader searches the ledger up to the first match, and the step waits for that search.

`amend --optional-files` took the place of `--drop-pattern`. To drop a pattern changed what a step reads, so it was safe only after the parent's end, and needed a check of its own. An optional pattern is still read, so the command is safe at any time.
Samples are now checked too, since a trial is the cheapest place to find a slip.

## The variable of the first input

`$CAROUSEL_INPUT` was set in every task. Submission counts it where the command has it, but cannot see it inside a function or a sent script. So both passed with one of three files read.

| for a program whose command names no input, in a task with several | verdict |
| --- | --- |
| Leave the variable unset | Python fails, but a shell's `cat $CAROUSEL_INPUT` reads an empty standard input, and exits with 0 |
| Note a function's look-up in `os.environ` | It misses scripts, and a function's children |
| Give a path in a folder that does not exist | A program that lists the files beside its input would find none, in silence |
| **Give the first path with words after it** | Chosen. Any open fails, with an error that has the remedy. The folder and the stem stay right |

A command that names `{inputs}` or `{input0}` keeps the true path, since its author has accounted for the inputs.
