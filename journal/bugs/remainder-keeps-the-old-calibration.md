# A remainder kept the old calibration beside a new `shared`, and lost its table's columns

A model tester found it, with a script of this name. The old file became `{input1}`, and tasks committed on it. The second script is `remainder-loses-task-columns`.

**Cause.** A remainder listed shared files as each task's own, with nothing to tell them by.

**Fix.** It has the kept columns. With `shared`, it also says how many inputs each task had, and `submit` refuses a task that would have more. Leaving the shared files out would be cleaner, but the catalog does not say which they are, and a program that submits the table with no `shared` would lose its calibration. A flag for the whole table was the next idea, and would have refused a user who had rightly deleted the old rows. A `shared` that only drops an entry is not noticed.

**What a second tester found.** The new columns made two sound remainders fail: a skipped task had no `inputs_before`, and a cell `-1` passed for a formula. Both are mended, with `tests/client/test_remainder_file.py`.

**Open.** A count sees only growth. With `[v1, v2]` and then `[v2]`, `v1` stays as an own input. So it does in the remainder of a remainder that ran with no `shared`. The next design should mark each shared row, and carry the mark along.

**Test.** `tests/cli/test_campaigns_remainders.py`.
