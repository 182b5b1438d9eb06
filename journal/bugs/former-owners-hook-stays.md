# After `assign`, the former owner's webhook still heard of the campaign

Found by a model tester, on real processes. It was seen once, and has no script.

**How it showed.** It went on getting notices, and its maker was refused `notify remove`.

**Cause.** The right to a hook was checked only when it was made.

**Fix.** `assign` removes such hooks, and names them.

**Test.** `tests/coordinator/test_access.py`, `test_assign_ends_the_former_owners_hooks_and_no_others`.

**What failed, and wrong guesses.** Nothing failed. A hook that an earlier `assign` has left must be removed by the new owner or an operator.

**Cost.** None.
