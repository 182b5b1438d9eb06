# A forked process with a client of its own hung in `submit`

**Found by** a model tester.

**How it showed.** Under `multiprocessing`, a child's `submit` never returned if its parent had submitted.

**Cause.** Polars waits for threads that a fork does not copy.

**Fix.** In a child of a process that had Polars, client/forks.py has a new Python make each call that uses it.

**Test.** In tests/client/test_mapping.py, `test_a_forked_process_submits_though_its_parent_has`.

**What failed, and wrong guesses.** A refusal would be shorter, but the manual allows such a child. A fork from before `carousel.client` is imported is not noticed.

**Cost.** There, each such call starts a Python, and takes no callback.
