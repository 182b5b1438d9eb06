# `map` gave one result too few for an array with a repeated name

Found by a model tester, on real processes.

**How it showed.** `zip(files, results)` paired each later file with another's result.

**Cause.** Only a list or a tuple was looked at for repeats.

**Fix.** Any iterable is, and a name that is also `shared` is refused too.

**Test.** `tests/client/test_mapping.py`, `test_results_are_in_the_order_of_a_list_of_files`.
