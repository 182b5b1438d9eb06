# An ended sample of a step came back to life during a redo

Found by a model tester, on real processes.

**How it showed.** A sample with fewer tasks than it had asked for was `running` during a redo of its parent. A second redo ran it again, and a bare `wait` exited with 7.

**Cause.** The former made any step grow again with its parent, unless it was a full sample.

**Fix.** It asks `cascade.spent`, as a redo does. The first try worked.

**Test.** `test_a_sample_that_has_ended_with_fewer_tasks_than_it_asked_for_stays_ended`, in `tests/core/steps/test_cascade_lacking.py`.

**Cost.** None.
