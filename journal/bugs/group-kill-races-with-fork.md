# A command that killed its own group could fail as if killed from outside

**Found** by a model tester. 100 runs of `timeout -s KILL 0.02` around a loop that forks gave "a process got signal 9". 0.2.0 has it too.

**Cause.** A `KILL` names no sender, so the tracer lists its victims before it is sent. A child that was born after the listing, or not yet reported, was not among them.

**Fix.** The tracer also notes the victims' groups, and a death by `KILL` in one of those is the command's own doing. The note goes when the group's id is given to a new process.

**Test.** `test_a_kill_of_a_group_covers_a_child_that_was_born_meanwhile` in `tests/worker/test_tracer.py` failed before the fix. Its other two cases show that no other group is excused.

**Rerun.** The tester's script holds, and so does its control.

**Cost.** None known. The race remains on a kernel that shows no `NSpgid`, and without `ptrace` for a child that is reaped unseen.

**On the way.** Letting a child inherit its parent's dismissal was rejected untried: both may be dead before the birth is reported.
