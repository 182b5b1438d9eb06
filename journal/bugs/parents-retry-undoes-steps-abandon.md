# A parent's retry ran a group that the step's owner had abandoned

Found by a model tester, on real processes.

**How it showed.** A step's owner abandoned the task of a group that lacked one output. The parent's task was retried, and the step then committed the whole group.

**Cause.** A group that gains an output has its task dissolved, and the new task was open whatever the old one had been.

**Fix.** The new task is formed and abandoned in the same batch of records that dissolves the old one. A `retry` of it runs the whole group. If only a part of a group was abandoned, nothing is dissolved, and the further outputs get a deferred task.

**Test.** `tests/core/steps/test_former_whole_groups.py`, `test_a_group_that_its_owner_abandoned_stays_so_until_the_step_is_retried`.

**Wrong guesses.** The first answer was a sentence in the manual, since the only other choices seemed to be a partial sum, or an output that is claimed for good. To gather the released outputs again, as for an open task, would take several steps, and a new leader would not know of the abandonment.

**Cost.** None.
