# Datasets, groups, inputs and patterns gave wrong results with exit 0

Found by a model tester in release 0.5.0, in plain use. The manual had a note for four of the seven.

| How it showed | Cause |
| --- | --- |
| The sum for `noise` held a `signal` file. | `files` with `files_per_task` made tasks across datasets, and an output counted to its first file's. |
| A step joined what a task table called two datasets. | The column was dropped unless the parent's own command named it. |
| A task finished from a remainder was delivered under another dataset. | The remainder had no column `dataset`. |
| `group_by = "all"` gave two totals, 1,000 and 5. In a small output area it gave 8 and 4. | The step cut a group at 1,000 files, or for room, and no answer said so. |
| A function summed 1,000 for 8,000, and the other inputs were deleted unread. | `task.input` was the first of any group. |
| Two of eight frames were processed, each with a frame for its calibration. | Any `{inputN}` lifted the guard on `{input}`. |
| `[^_]*` read only the files that it was to leave out. A misspelt second pattern left files out. | A step had its own matcher, and one match of any pattern was enough. |

**Fix.** Four contracts, which [whole-results.md](../whole-results.md) explains.

**Tests.** `tests/cli/test_campaigns_datasets.py`, `tests/cli/test_campaigns_grouped.py`, `tests/core/views/test_step_holds.py` and `tests/core/steps/test_matches.py`.
Of their 35 tests, 30 fail on 0.5.0. The other five are controls, or older.

## Found by a second reading

Another model tester showed these on real processes, after that fix.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `inventory correct` moved one file from `a` to `b`, a redo labelled the sum of `a` as `b`. A running step put files of `a` into the sum of `b`. | A task's dataset was looked up at each use. | Each campaign records the edition of the datasets. |
| A table of all pairs between `a` and `b` was labelled `a`. | A file that several tasks read counted as shared. | Every task must read it. |
| `{input1}` alone passed in a group. | Only `{input}` started the count. | Numbered inputs without `{input0}` start it too. |
| With `with_raw`, the manual's `--constants={input1}` got the parent's log, and the constants went unread. | An output counted as one input. | The attempt fails unless the command names each file of the output. |
| A redo renamed one kind of file, and the step's new sum lacked that kind. | A match in a superseded output still counted. | The patterns are checked again. |
| `lease.dataset` was the first file's in a task of two datasets. | Submission cannot see that an engine uses it. | It raises. |
| A misspelt route sent its files to the destination itself. | Nothing checked a route's patterns. | `why` names the pattern, and `wait` exits with 7. |

**Tests.** The files above, `tests/cli/test_campaigns_corrected_datasets.py`, `tests/protocol/test_arity.py` and `tests/client/test_leases.py` have 17 cases that failed before these fixes.
