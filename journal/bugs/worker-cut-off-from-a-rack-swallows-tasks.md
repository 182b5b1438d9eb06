# A worker that missed one of two racks got tasks that it could never store

Found by a model tester, on real processes.

**How it showed.** Two or three of six small campaigns had not ended after 120 s.

**Cause.** A worker was at fault only if it complained of most nodes. But an output needs two failure domains. `Lookout.view` counted nodes too, so a worker gave up a rack that was merely slow, and then could not store at all.

**Fix.** A complaint says which nodes cannot be connected to. A worker that is left with one domain, while two are up, is treated like one that is cut off. Any number of them is believed, since none could finish a task. Their attempts are duplicated only if some other worker would take them.
A worker goes on using a slow rack that it needs.

**Wrong guess.** To count racks in `cut_off`. Such a worker is no witness, so one hung node of two would be blamed on all the workers. And the only worker of a pool would get no work for a node that is only slow.

**What failed.** At first its late attempts were duplicated at once. But when a fault that all workers had ends, the first to recover would run everybody's tasks again, or have them stopped for `max_running`.
So the wait is the long one, and counts from when another worker could have taken the task.

**Tests.** `test_a_worker_gets_no_task_if_it_misses_one_of_two_racks` in `tests/core/tasks/test_silence.py`, and the last of `tests/storage/test_lookout.py` and `test_client_refused.py`. The script holds, with its trigger and without.

**Cost.** One field in `Complaints`.
