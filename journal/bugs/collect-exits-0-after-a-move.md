# `collect` exited with 0 though a move had stopped it

Found by a model tester, on real processes.

**How it showed.** The owner moved or removed the destination under a waiting `collect`. All files stayed.

**Cause.** The count of stopped outputs went by `LISTED`, which a move cleared first. With no destination nothing was stopped, and the status gave no count.

**Fix.** The collection ends first, also when the destination is removed, and the count comes from the catalog.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_collect_that_a_move_stops_is_counted`.

**Cost, and what else was considered.** A `collect` must be given again after `--no-destination` and a return.
