# `correct` took a rewritten second copy for a move

Found by a model tester, on real processes.

**How it showed.** With no checksum, `add` refused the listing and advised `correct`, which then listed nothing as outdated. With the rows in the other order it did.

**Cause.** The refusal looked at both copies, and the correction only at the first.

**Fix.** Both ask `_second_has_moved`.

**Test.** `test_a_second_copy_at_a_new_place_with_no_checksum_is_corrected_and_not_moved`, in `tests/inputs/test_inventory_copies.py`.
