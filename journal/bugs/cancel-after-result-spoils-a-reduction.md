# `cancel()` spoiled the result of a finished reduction

A model tester of the fixes found it, with a script of this name.

**Cause.** `cancel` of a finished step is now recorded, so that no redo brings the step back. Its ending then goes by its phase.

**Fix.** `Mapped.cancel` leaves a job that is done.

**Open.** On the command line, a step that reads a finished and cancelled step exits with 7, though it lacks nothing. A step that had committed every task should count as complete until a redo takes an output.

**Test.** `tests/cli/test_reductions.py`, in its test of `map`.
