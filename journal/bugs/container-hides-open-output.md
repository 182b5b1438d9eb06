# In a container, a function's open output went unnoticed and committed cut

**Found by** a model tester.

**How it showed.** 3,498 of 5,000 rows committed where a folder on the scratch's path was a link in the image.

**Cause.** Open files have their real paths, and were compared with the folder as the worker had named it.

**Fix.** The folder is taken from `os.getcwd()`, which is real.

**Test.** In tests/worker/test_function.py, `test_an_open_output_is_noticed_where_its_path_has_a_link`.

**What failed, and wrong guesses.** Nothing else was tried.

**Cost.** None.
