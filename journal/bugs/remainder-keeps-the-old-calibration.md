# A remainder kept the old calibration beside a new `shared`, and lost its table's columns

A model tester found it, with a script of this name. The old file became `{input1}`, and tasks committed on it. The second script is `remainder-loses-task-columns`.

**Cause.** A remainder listed shared files as each task's own, with nothing to tell them by.

**Fix.** It has the kept columns. With `shared`, it also says how many inputs each task had, and `submit` refuses a task that would have more. Leaving the shared files out would be cleaner, but the catalog does not say which they are, and a program that submits the table with no `shared` would lose its calibration. A flag for the whole table was the next idea, and would have refused a user who had rightly deleted the old rows. A `shared` that only drops an entry is not noticed.

**What a second tester found.** The new columns made two sound remainders fail: a skipped task had no `inputs_before`, and a cell `-1` passed for a formula. Both are mended, with `tests/client/test_remainder_file.py`.

**The count was replaced by marks.** A count sees only growth. With `[v1, v2]` and then `[v2]`, `v1` stayed as an own input. So it did in the remainder of a remainder that ran with no `shared`. That script is `remainder-still-keeps-an-old-shared-file`.
A remainder now has `yes` in the column `was_shared` of each shared file's row. `submit` refuses a marked row that its `shared` does not name. With no `shared`, the marks pass on to the next remainder.
A task list stores how many inputs of each task are its own, unless each has one. A `shared` that only adds a file is now accepted, where the count refused it.

| for a marked row that the new `shared` lacks | verdict |
| --- | --- |
| Drop it | Not built. A user who writes `shared = [extra]` to add a file would lose the calibration, and a command with `{inputs}` would commit without it |
| **Refuse it** | Chosen. The error names the line, and both remedies |

**What failed.** The first version lost the marks once a campaign was cancelled. A sealed list finds its columns by `__getattr__`, and a default on the class hid that. The tester's script showed it.

**Cost.** Two bytes a task, for grouped tasks and task tables with `shared`.

**Campaigns of an earlier release.** They store only the fewest and the most own inputs of any task. The marks first began after the most, so a third tester got the old calibration into a short last group.
Each task has at least as many shared files as the shortest task, which has the fewest own inputs. An open campaign stores its `shared`. Those last rows are now marked.
To mark all rows after the fewest was rejected: the error's remedy would have had users delete their own inputs.

**Open.** In such a campaign, a task of middling size has some rows unmarked if each file brings a shared file of its own. A campaign of 0.5.0 stores no counts, and gets no marks.
Nor has a remainder that an earlier release wrote. That file is, byte for byte, a user's table whose tasks each read two files of their own, and such a table with `shared` is sound. So `submit` cannot refuse it.

**Tests.** `tests/cli/test_campaigns_remainders.py`, and `tests/inputs/test_resolve_remainders.py`.
