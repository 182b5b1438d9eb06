# A pool started no more threads after a shortage, and a test of transfers hung

Found by the project's own tests. In one full run at fe21a8c4, `test_transfers_work_over_tls` met the limit of 300 s. It usually takes 2 s. The loop was idle, and both nodes had all their threads.

**Cause.** The standard pool counts a thread as idle after each work, and takes one off at each `submit`, or starts a thread. Work that `Threads` [lets wait](limit-of-threads.md) does neither, so the count stayed too high for good.
The pool then started no thread though all were busy. After one shortage, a node's transfers could queue for ever behind a few calls to a silent peer. 0.4.0 has this too.
In the tests, sender and receivers share one pool, and waited for each other. `test_threads.py` and then that test, in one process, hung 4 times of 4. The order of the failed run was not kept, but work stealing allows this one.

**Fix.** `Threads` counts its unfinished works itself, and starts what they lack. It costs one callback a work.

**Test.** `test_threads.py::test_threads_are_started_again_once_a_shortage_is_over`.

**Wrong guesses.** TLS; a cancellation swallowed in `StorageClient.close`; a descriptor closed twice. 2,639 reruns of the test alone showed nothing, since they lacked what earlier tests leave in a process. Listing the module-level state that the test uses found it.
