# A mapped function could not give the caller's other functions to a `multiprocessing.Pool`

Found by a model tester, on real processes.

**How it showed.** Each task failed with a `PicklingError`.

**Cause.** `multiprocessing` pickles a function by its name, and the worker's `__main__` is not the caller's.

**Fix.** The sent functions and classes go by their places in the pickle. A forked child has them, and a spawned one loads the pickle.

**Test.** tests/client/test_mapping.py, the two tests about a pool.

**Cost, and what else was considered.** To send them by value is simpler. But each would get globals of its own, and would silently miss what the pool's initializer had set.
