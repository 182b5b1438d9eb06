# A class that registers its subclasses saw a spare one in a map's task

**Changed** by [a new order of loading](../map-order-and-stand-ins.md): a notebook's hook no longer runs again in a task.

Found by a model tester, on real processes.

**How it showed.** A list of factors was `[2, 3]` by hand and `[2, 3, 1]` by `map`.

**Cause.** cloudpickle makes a class a second time if its base refers to it, and throws that one away after the hook has seen it.

**Fix.** Tasks load the function with the reader that results had, which makes each class once.

**Test.** `tests/client/test_mapped_task.py`, `test_a_hook_sees_each_subclass_once`.

**Cost, and what else was considered.** To hold the hook back until all is loaded would break one that registers classes with an imported library. So it can still run once in a task, and the manual says so.
