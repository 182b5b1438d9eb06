# Python before `| head` failed if its cache lay in the working folder

Found by a model tester, on real processes.

**How it showed.** With `PYTHONPYCACHEPREFIX` there, a sound script failed that 0.4.0 commits.

**Cause.** Only a `__pycache__` folder passed for Python's cache.

**Fix.** So does any `.pyc` file outside the output. At first those in it did too, and `compileall -b {output} | head` committed cut.

**Test.** The script with `pycache_prefix` in `tests/worker/test_roles.py`.
