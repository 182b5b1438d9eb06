# A reader's plans held up every submission and delivery

Found by a model tester, on real processes, with the script `rights/readers-plans-block-every-submit.py`.

**How it showed.** Six plans of a file with 300 long entries in `shared` took all six threads for bulk work, and went on after their callers had left.

**Cause.** Each placeholder and `../` is a pass of Polars, here 90,000 of them. The work counted as small, by its rows, and so ran in a thread, which cannot be stopped.

**Fix.** `shared` may have 3,000 such parts in all. Each is charged to the question's allowance, so past about 160 the work goes to a process, which a hang-up kills. And only two plans run at a time, so that whatever else makes a plan slow leaves threads for others.

**Test.** `tests/coordinator/test_bounds.py`, `test_costly_shared_inputs_go_to_a_process_or_are_refused` and `test_slow_plans_leave_threads_for_a_submission`.

**What failed, and wrong guesses.** A limit for each entry was not enough on paper: 999 entries with a few parts each, over half a million files, are as slow.

**Cost.** A third plan waits for one of the first two.
