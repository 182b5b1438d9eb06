# A task was lent again while its lease had not lapsed

Found by a model tester, on real processes, with the script `record/lease-lent-again-before-it-lapses.py`.

**How it showed.** An engine was paused for 8 s, or kept the interpreter's lock. A second engine had its task after 4.7 s, while the first lease's `lapsed` was false.

**Cause.** A silent worker's late attempts get duplicates. That rule did not leave out leases, as the one for stragglers does.

**Fix.** It does now. A lease is lent again only once its holder has expired.

**Test.** `tests/core/tasks/test_workforce_failover.py`, `test_a_task_is_not_lent_again_within_the_grace`.

**What failed, and wrong guesses.** Nothing failed.

**Cost.** A stalled engine's tasks wait out `worker_grace_s`, as the manual says.
