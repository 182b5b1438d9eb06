# `wait` hung behind a failing redo that it did not name

Found by a model tester, on real processes.

**How it showed.** `wait s a` never ended, where a redo of `s` failed and barred `a`.

**Cause.** The blocker had the redo's name, and the client knew only that its root had stopped.

**Fix.** A stopped root stands for its redos.

**Test.** `tests/core/views/test_awaited_steps.py`: `it_ends_behind_a_failing_redo_that_was_not_named`.
