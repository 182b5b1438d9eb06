# Zarr 2 read a retired chunk as its fill value

A model tester found it at 71371ca5. Zarr 2.16.1 gave [1 1 0 0] for [1 1 2 2].

**Cause.** It asks fsspec's mapper to omit every chunk that has an error.

**Fix.** `cat` raises each `CarouselError`, and `on_error` covers only absence. See [copies-and-absence](../copies-and-absence.md).

**Test.** `tests/client/test_filesystem_faults.py`, `test_a_retired_file_does_not_pass_for_absent_unless_it_is_optional`.
