# A remainder gave a task its inputs in another order

Found by a model tester, on real processes.

**How it showed.** With `shared = ["{input_dir}/flat", "{input_dir}/{input_stem}.hdr"]`, a table listed another folder's `flat` as
a task's second file. From the remainder, the task got `flat.hdr` third and not last.

**Cause.** A row was taken for a shared input only if a row that nothing implies gave it. `flat` and `flat.hdr` imply each other,
so both counted as the task's own, and both got shared inputs.

**Fix.** Among such rows, one that an earlier own row gives is a shared input, as the manual says.

**Test.** `tests/inputs/test_resolve_remainders.py`, which fails without the fix. The tester's script holds, with its trigger and without.
Of 3,000 random tasks, 261 had a remainder with other inputs or another order before, and none has now.

**Cost.** Two more passes over a table that has such rows.
