# Reading a map's results froze the globals of the caller's classes

**Found by** a model tester.

**How it showed.** After a change of a cut, a second map gave the first one's sum, and so did the class in the notebook.

**Cause.** Loading a result made cloudpickle overwrite the caller's class with the task's copy, whose methods have their own globals.

**Fix.** `ResultReader` fills in only classes that the process did not have.

**Test.** In tests/client/test_mapping.py, `test_results_leave_the_callers_classes_alone_and_bring_their_own`.

**What failed, and wrong guesses.** Sending classes back by name was rejected untried: a restarted notebook has no such class.

**Cost.** What a task puts on one of the caller's classes no longer comes back with its result.
