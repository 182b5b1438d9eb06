# Every task of a `map` fails if a notebook's `TypedDict` inherits another

**Ended** by [a new order of loading, and stand-ins](../map-order-and-stand-ins.md). The rest of this entry tells of the time before.

Found by a model tester, on real processes.

**How it showed.** Each task raised "cannot inherit from both a TypedDict type and a non-TypedDict base class".

**Cause.** cloudpickle makes a class anew from its `__bases__`. Those of such a `TypedDict` are `dict`, which its metaclass refuses. Plain cloudpickle fails in the same way.

**Not tried.** The failure is loud, and [the last patches to what `map` sends](../testing-the-fixes-of-0.4.0.md) brought more bugs than they cured.

**Test.** `test_a_typed_dict_may_inherit_another` in `tests/client/test_mapped_task.py`, expected to fail.
