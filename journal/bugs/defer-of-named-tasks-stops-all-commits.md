# `defer` of six million named tasks stopped all commits

Found by a model tester, with the script of this name, on three real coordinators with played nodes. [One allowance for a turn](../bounded-turns.md) has the design.

**How it showed.** No other campaign committed for 7 to 8 CPU-s.

**Cause.** `np.unique` of the tasks, on the loop, with [NumPy's hash table](planning-with-shared-file-costs-the-lead.md).

**Fix.** The same as there, and it needed no change of its own. The longest gap is 1.1 CPU-s, most of it to decode the request.

**Test.** `tests/coordinator/test_memory.py`, `test_sets_are_made_by_sorting_and_not_by_a_hash_table`.
