# A forked process with a client of its own hung in `submit`

**Found by** a model tester.

**How it showed.** Under `multiprocessing`, a child's `submit` never returned if its parent had submitted.

**Cause.** Polars waits for threads that a fork does not copy.

**Fix.** In a child of a process that had Polars, client/forks.py has a new Python make each call that uses it.

**Test.** In tests/client/test_mapping.py, `test_a_forked_process_submits_though_its_parent_has`.

**What failed, and wrong guesses.** A refusal would be shorter, but the manual allows such a child.

**Cost.** There, each such call starts a Python, and takes no callback.

**A fork before the import** of the client still hung, since no hook had been registered. The module now asks Linux whether its process is a fork (`PF_FORKNOEXEC`).
The test is `test_a_process_submits_that_was_forked_after_polars_and_before_the_clients_import`.
