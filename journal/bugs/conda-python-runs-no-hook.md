# Command hooks called a function that conda-forge's Python lacks

Found by a model, by reading, as it looked for the test of [an older script](../older-scripts.md). It was not run under that Python.

**Cause.** The notifier used `os.memfd_create`. The storage nodes had been cured of just that, but with no test, so the mistake came back.

**Fix.** It uses `files.in_memory` too.

**Test.** `test_nothing_calls_what_the_python_of_conda_forge_lacks` in `tests/test_style.py`, which covers all the source.

**Cost.** None.
