# A function's output was taken before a kept generator's `finally`

Found by a model tester, on real processes.

**How it showed.** It committed `head ` for `head [1]`.

**Cause.** The search for finalizers skipped those written in C, though a generator's, and a file object's, run Python code.

**Fix.** An unfinished generator or coroutine, or a file object whose `close` is Python, makes the process exit before the output is taken.

**Test.** `test_what_a_scripts_exit_would_write_is_in_the_calls_own_output`.

**Cost, and what else was considered.** A call that keeps a generator pays a new process. C code that opens an output only at the process's exit is still missed: nothing shows it beforehand.

**A second model tester** showed the same for a log handler's own `close`, and for a `Finalize` of `multiprocessing` (`function-commits-before-handlers-close`). Both now count, in the same test.
