# After `IFS=_`, a script's `trap` failed with 127

Found by a model tester, on real processes.

**How it showed.** A sound script that splits names at underscores stopped at its next `trap`. 0.4.0 ran it.

**Cause.** The alias that keeps our `ERR` trap expanded its function's name unquoted.

**Fix.** It is quoted, and still vanishes where it is not set.

**Test.** A case of `test_nor_can_it_if_the_script_has_its_own_ways_with_errors`, in `tests/worker/test_command.py`.
