# `results()` could not read a dataclass with slots

Found by a model tester, on real processes.

**How it showed.** All tasks committed, and the caller got an `AttributeError`.

**Cause.** cloudpickle makes a class without its slots, so the task's objects had a `__dict__` that the caller's class lacked.

**Fix.** The class is made with its slots, unless it has a metaclass of its own, which may forbid that.

**Test.** `tests/client/test_mapped_task.py`, `test_a_result_may_have_slots`.
