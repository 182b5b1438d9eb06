# A sent module lost to a standard one of its name

**Found by** a model tester.

**How it showed.** With `function = "struct:run"` and a sent struct.py, every task failed with "has no attribute".

**Cause.** The function's process had already imported the standard module.

**Fix.** Such a sent module is imported inside a package, `carousel_sent`.

**Test.** In tests/worker/test_function.py, `test_a_sent_module_may_have_the_name_of_a_standard_one`.

**What failed, and wrong guesses.** Refusing all standard names was rejected untried: `statistics:run` works in 0.4.0.

**Cost.** None.
