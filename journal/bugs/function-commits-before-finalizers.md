# A function's output committed before its writer's finalizer had run

**Found by** a model tester.

**How it showed.** A writer in a reference cycle saved its last rows in `__del__`. All 40 outputs lacked rows, and 7 or 8 had another task's.

**Cause.** The process collected garbage only if a file was open, and did not look for finalizers that its exit would run.

**Fix.** It collects after every call, and flushes `logging`'s handlers. It exits as a script does if the call has left a living object with a `__del__` in Python or a `weakref.finalize`, or if a sent module has called `atexit.register`. `gc.freeze` after imports keeps the collection short, and is undone before the exit.

**Test.** In tests/worker/test_function.py, `test_what_a_scripts_exit_would_write_is_in_the_calls_own_output`.

**What failed, and wrong guesses.** The first check took only plain functions for a `__del__`, and the test's static method slipped through. A fork for each call was rejected untried: the import's threads die in it, and random numbers repeat. Objects that the module made at its own import, suspended generators and destructors in C are still not looked for.

**Cost.** A collection for each call, which takes 0.006 ms if the call has left nothing. A call that leaves such an object, also through a library that it imports, costs a new process.
