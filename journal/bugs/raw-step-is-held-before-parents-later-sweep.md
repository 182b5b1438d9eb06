# A `with_raw` step was `held` while a task of it followed the parent's later sweep

Found by a model tester, on real processes.

**How it showed.** One of its tasks had no matching file. `wait` exited with 3, and another task then committed unaided.

**Cause.** Any hopeless task made the step its owner's business.

**Fix.** With no open task, it waits for its parent while any other task follows that.

**Test.** `tests/core/views/test_awaited_steps.py`: `a_raw_step_with_a_hopeless_task_is_not_held_before_its_parents_later_sweep`.
