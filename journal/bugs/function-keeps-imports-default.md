# A default that a module set at its import outranked each task's own variable

**Found by** a model tester.

**How it showed.** With `os.environ.setdefault("CAROUSEL_COLUMN_first", "0")`, three tasks all committed the first range.

**Cause.** Any variable that the import had set kept its value, and the import sees no task's variables.

**Fix.** `CAROUSEL_*` always has the task's value. A variable that one task was given and the next is not is put back too.

**Test.** In tests/worker/test_function.py, `test_a_default_of_the_import_does_not_outrank_a_tasks_variable`.

**What failed, and wrong guesses.** Nothing else was tried.

**Cost.** None.
