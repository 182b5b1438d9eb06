# With `--no-require-ptrace`, a shell's `kill` can fail if a child ends at that moment

**Fixed.** The watch without `ptrace` [is gone](../statuses-alone.md).

**Until then it was open.** A model found it by pausing the processes of the worker's tests at random. A sound script said `kill: Interrupted system call`, its helper lived on, and the attempt
failed: in 2 of 132 runs of one script, and 15 of 55 of another. With no pauses, none of 741 runs on two busy cores did. A worker that traces does not have it.

**Cause.** The seccomp watch holds each `kill`, to learn which deaths the command has ordered. Until the keeper has heard of the call, a signal interrupts it. Dash handles CHLD
without `SA_RESTART`, so a child that ends, stops or goes on just then makes the call fail with EINTR.

**Why there is no fix.** Linux lets a listener make the wait uninterruptible only once it has heard. A `kill` that is not held is not seen, and each helper that a script ends would then fail the attempt.
The likely case is closed already: the keeper sends the signal to a child itself and awaits its end, so that `kill $a $b` does not interrupt itself.

**Test.** `tests/worker/test_wait_watcher.py`, `test_a_child_may_end_just_as_its_shell_sends_a_signal`, is expected to fail. It pauses the keeper, and sends the CHLD itself.
