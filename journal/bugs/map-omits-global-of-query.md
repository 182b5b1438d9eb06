# A mapped function lacked a global that only a query names

**Ended** by [a new order of loading, and stand-ins](../map-order-and-stand-ins.md). The rest of this entry tells of the time before.

Found by a model tester, on real processes. It stayed open for `singledispatch`, and for a task's own `pickle.dumps` of a notebook's object.

**How it showed.** `df.query("a > @CUT")` worked by hand, and failed in a task. A class with a `cached_property` was refused under Python 3.11.

**Cause.** cloudpickle sends the globals that the byte code names. And that property holds a lock.

**Fix.** Code that calls `query` or `eval` also gets the globals that its own texts name after an `@`, unless a local hides them. The property is made anew.

**Test.** `tests/client/test_mapped_task.py`, with an expected failure for `singledispatch`.

**Left.** All of these fail with a message. A text that lies outside the function is not searched: to send every global would refuse most notebooks, for one open file or lock.
`pickle` finds a class by its name in `__main__`, where a task's classes are not. No fix was tried for that, or for `singledispatch`, whose cache cloudpickle refuses.
