# A remainder kept the old calibration beside a new `shared`, and lost its table's columns

A model tester found it, with a script of this name. The old file became `{input1}`, and tasks committed on it. The second script is `remainder-loses-task-columns`.

**Cause.** A remainder listed shared files as each task's own, with nothing to tell them by.

**Fix.** It has the kept columns. With `shared`, it also says how many inputs each task had, and `submit` refuses a task that would have more. Leaving the shared files out would be cleaner, but the catalog does not say which they are, and a program that submits the table with no `shared` would lose its calibration. A flag for the whole table was the next idea, and would have refused a user who had rightly deleted the old rows. A `shared` that only drops an entry is not noticed.

**Test.** `tests/cli/test_campaigns_remainders.py`.
