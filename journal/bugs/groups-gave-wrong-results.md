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
