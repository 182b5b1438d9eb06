# Twenty million tasks with a shared file deposed each leader

Found by a model tester, with the script of this name: three real coordinators, played nodes, and a small campaign whose commits were timed. [One allowance for a turn](../bounded-turns.md) has the design and the figures.

**How it showed.** After 234 s no task had committed, and the lead had changed three times, though no turn of the loop was long.

**Cause.** `make_index` ran `np.isin` over 40 million pairs in a thread. Since NumPy 2.3 that builds a hash table, which held the interpreter's lock for 5 to 8 s, so the lease ran out. Each new leader made the same index.

**Fix.** The coordinator has NumPy sort instead, wherever it looks for distinct values. The index uses `among`. The first task commits after 96 s, under the same leader.

**Test.** `tests/coordinator/test_memory.py`, `test_sets_are_made_by_sorting_and_not_by_a_hash_table`.
