# A sound payload failed for a helper that it had read from and never waited for

**Found** by a model tester, on real processes. `os.popen('grep x f').read()` failed every attempt. It came
with the fix of [late-failure-commits](late-failure-commits.md).

**Cause.** Every bad status that fell to the keeper counted, whenever the process had ended.

**Fix.** The tracer notes each program's standard output at its exec. One that wrote to a pipe other than the
log, and ended before the command, does not count.

**Test.** `tests/worker/test_sound_scripts.py`,
`test_a_helper_whose_answer_the_command_has_read_need_not_be_waited_for`. It fails without the fix.

**Rerun.** The script holds, and so does late-failure-commits; their controls too.

**Cost.** One more stop for each exec. It let cut-off outputs through [under `| tee`](guards-let-cut-output-through.md)
and [in `<(...)`](cut-output-still-commits.md), until those were fixed.

**On the way.** Looking at the descriptor when the process exits would not work, since `grep` closes it first.
Going by time alone brings the race back. Still failing: [some such helpers where nothing is
traced](untraced-probe-fails.md); one that ends after the command; and `2> >(grep -v x >&2)`, which needs `||
true`.
