# A failover ended the pause between retries

Found by a model tester, on real processes, with the script `record/failover-ends-pause-between-retries.py`.

**How it showed.** A task's starts were 1.9, 6.5 and 5.0 s apart, and not at least 1.5, 6 and 24. Its retries did not outlast a 25 s outage, and it was held.

**Cause.** The pause was only in the leader's memory.

**Fix.** A new leader gives a task with charged failures its shortest pause again, from the start of the term. A cure by `amend` or `retry` ends it, as it ends any pause.

**Test.** `tests/core/tasks/test_retries.py`, `test_a_failover_does_not_end_the_pause_before_a_retry`.

**What failed, and wrong guesses.** Deriving what is left of the pause needs a time for each task, and clocks that agree. Resting all such tasks as the term begins would also rest those that are running, or have no inputs. So a task rests when dispatch reaches it.

**Cost.** After a failover, such a task may wait up to 96 s more than it had to. A failure that was not charged yet is forgotten, and gives the task one more attempt.
