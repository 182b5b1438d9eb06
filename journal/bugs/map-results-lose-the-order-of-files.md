# A map's results were not in the order of its list of files

**Found by** a model tester.

**How it showed.** `zip(files, results)` paired 6 of 6 wrongly.

**Cause.** With one file a task, `files` gave tasks in the order in which files had entered the inventory.

**Fix.** Whole names keep the list's order, and patterns go by the files' names, as grouped ones did. `map` refuses a name that is listed twice.

**Test.** In tests/client/test_mapping.py, `test_results_are_in_the_order_of_a_list_of_files`.

**What failed, and wrong guesses.** Sorting by name alone would still pair f1 ... f12 wrongly. `datasets` with one file a task keeps the inventory's order: there is no list to pair with.

**Cost.** A sort of the matched names at submission. New campaigns from `files` may number their tasks otherwise than in 0.4.0.
