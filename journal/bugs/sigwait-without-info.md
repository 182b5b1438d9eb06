# A TERM that a program took with `sigwaitinfo(set, NULL)` went unseen

**Found.** By a model tester. The program stopped in good order, and the first half of its output
committed.

**Cause.** The tracer read the sender from the caller's `siginfo`, and skipped a call that had none.

**Fix.** The filter now shows the keeper the signals that the command sends, and not only its KILLs.
The keeper counts them for each process. A request to end (TERM, INT, HUP, QUIT, USR1, USR2, XCPU)
whose sender is unknown is from outside, unless one was due.

**Test.** `tests/worker/test_wrong_bytes.py`,
`test_a_signal_whose_sender_is_never_asked_for_is_still_from_outside`. It failed before the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** One more stop for each `kill`. A program whose own timer uses USR1 or USR2, and that takes
it in this way, is handed back.

**On the way.** Counting every such signal would fail programs that wait for ALRM, or stop their
signal thread with `pthread_kill`. Lending the call a `siginfo` would mean writing into the
program's stack and registers.
