# A `retry` superseded a good merge, for a join that could not fit

Found by a model tester, on real processes, before any release had it.

**How it showed.** Outputs had two files, and `files_per_task` was 11. A task with ten was dissolved for two more, and its removed inputs had to come from tape again.

**Cause.** The fix for [split groups](redo-splits-a-group.md) counted a committed task's outputs as its files. The wrong guess was that a needless join costs little.

**Fix.** `Former._weigh` counts the files in the ledger. The first fix kept the count in the byte that says why a task took no more. That stopped at 252 files, and said nothing of tasks from earlier releases.

**Test.** `test_a_committed_task_stays_if_its_files_leave_no_room_for_a_retried_output`, in `tests/core/steps/test_former_whole_groups.py`.

`test_a_task_of_hundreds_of_files_stays_if_it_has_no_room` fails with the first fix.

**Cost.** A look in the ledger when a group gains outputs.
