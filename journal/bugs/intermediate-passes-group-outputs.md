# A group kept many times its `--outputs` beside a step that only failed

**Ended** by [counting every output](../group-outputs.md), which replaces the fix below. The rest of this entry tells of the time before.

Found by a model tester, on real processes, with the script `crowds/intermediate-passes-group-outputs.py`.

**How it showed.** An intermediate campaign made 600 kB beside a step whose tasks all failed. The step was cancelled, and the outputs stayed, uncounted, against a limit of 50 kB.

**Cause.** Any step lifted the limit, whether or not it ever read anything. See also [cancelled-step-lifts-group-outputs](cancelled-step-lifts-group-outputs.md).

**Fix.** A step lifts its parent's limit only once it has committed a task, or while it may need more outputs to form its first. Until then the parent stops at the limit. Those outputs take none of the step's own room, so the step can always run.

**Test.** `tests/core/outputs/test_group_room.py`, `test_a_failing_step_does_not_let_a_group_pass_its_limit`, `test_a_sound_production_ends_under_a_limit_that_holds_only_its_results` and `test_those_that_a_cancelled_step_leaves_stop_the_group_until_another_reads_them`.

**What failed, and wrong guesses.** The first fix counted outputs only from the cancel on. Both scripts still showed their bug, with 600 and 480 kB, all made in the seconds in which the step was live. To hold waiting outputs to the limit for good would stop a step that must gather more, as with `group_by = "all"`. To count them as ordinary ones until the step's first commit would leave the step no room to make it.

**Cost.** A production whose group has a small limit pauses until its step's first commit. What a step that had worked, or was gathering, leaves unread at its cancel stays on the nodes. It counts from then on, so the group makes no more until it is under its limit.
