# A mapped task gets a copy of a library's sentinel

**Ended** by [a new order of loading, and stand-ins](../map-order-and-stand-ins.md). The rest of this entry tells of the time before.

Found by a model tester, on real processes, with no control.

**How it showed.** A notebook's dataclass had a library's `UNSET = object()` as a default. In a task the library did not know it again, and the result was wrong, with no error.

**Cause.** A plain `object()` is pickled by value, and does not say where it came from. Only `dataclasses.MISSING` is sent by name.

**Not tried.** No fix has been attempted.

**Test.** `test_a_default_that_is_a_library_s_sentinel_stays_the_same_object` in `tests/client/test_mapped_task.py`, expected to fail.
