# A group kept many times its `--outputs` once a step was cancelled

Found by a model tester, on real processes, with the script `crowds/intermediate-passes-group-outputs.py`.

**How it showed.** An intermediate campaign made 600 kB beside a step whose tasks all failed. The step was cancelled, and the outputs stayed, uncounted, against a limit of 50 kB.

**Cause.** As in [cancelled-step-lifts-group-outputs](cancelled-step-lifts-group-outputs.md).

**Fix.** In part. From the cancel on, those outputs count, so the group makes no further one until it is back under its limit. **The script still shows the excess**, since all 600 kB were made while the step was live, and the manual exempts those.

**Test.** `tests/core/outputs/test_group_room.py`, `test_those_that_a_cancelled_step_leaves_stop_the_group_until_another_reads_them`. The rest is `test_a_failing_step_does_not_let_a_group_pass_its_limit`, which is expected to fail.

**What failed, and wrong guesses.** There are two ways to end the excess, and neither was built. To delete outputs at the cancel loses data. To hold outputs that wait for a live step to the limit stops a sound step that must gather more, as with `group_by = "all"`, and slows every production of a group with a small limit.

**Cost.** As in that entry.
