# Beside two drained nodes, an output larger than any area waited for ever

**How it showed.** A model tester found it. Two of four nodes were drained and still ran. The attempt kept its slot, with no
failure and no alarm.

**Cause.** A worker gives up when fewer than two nodes are left that have not called the output too large. Drained nodes are never
asked, so they were always left.

**Fix.** The directory says which nodes drain, and they are not counted.

**Test.** In `tests/storage/test_space.py`, `an_output_that_only_draining_nodes_could_take_fails`. The tester's script now
holds, with its trigger and without.

**Cost.** Nothing that we know of.
