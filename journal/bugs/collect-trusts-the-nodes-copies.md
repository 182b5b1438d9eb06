# `collect` removed a file whose successor was damaged at the destination

**Found** by a model tester, on real processes: one flipped bit in the new file, and no `drop`. `collect` exited with 0, and `outputs --delete` then took the last sound copies.

**Cause.** `TwoCopies.get` read the destination only for successors that no node had. The other looks compare sizes.

**Fix.** A hold has every delivered successor read through there, before the removal is decided. One that fails is owed again.
If it was missing, it is delivered, and the `collect` goes on. If it is damaged, it is in its own way: the old file stays, `delivery_refused` is raised, and no delete takes the nodes' copies.

**Wrong guess.** At first every successor that failed kept its predecessor. The test that loses the successors before each order then left both versions, where it had left one. So the hold now waits for the new delivery.

**Cost.** `collect` reads each successor from the destination also without `drop`. At a tape site that is a recall.

`outputs --delete` [had the same fault](delete-compares-only-sizes.md).

**Tests.** `tests/core/outputs/test_holds.py`, `a_file_stays_if_its_successors_is_damaged_though_the_nodes_have_that`, and `tests/storage/destinations/test_read_back.py`.
`each_successor_is_read_once` replaces a test that required that the destination not be read.
