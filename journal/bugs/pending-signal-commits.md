# A TERM that a program noticed and left pending went unseen

**Found.** By a model tester. The program blocked TERM, polled `sigpending`, and exited with 0. One
of its 40 events committed.

**Cause.** The tracer saw only signals that were delivered or taken.

**Fix.** Before a traced process is reaped, the keeper reads its blocked and pending signals, which
a zombie still shows. It judges them as it does [those with no known
sender](sigwait-without-info.md).

**Test.** `tests/worker/test_wrong_bytes.py`,
`test_a_signal_whose_sender_is_never_asked_for_is_still_from_outside`. It failed before the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** One more read of `/proc` for each process. A script of 1,000 programs went from 1.7 or 1.8
s to 1.8 or 2.2 s, on a busy machine.
