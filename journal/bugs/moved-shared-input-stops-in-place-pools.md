# A shared input was moved to and fro, and each move voided the attempts that read it in place

Found by a model tester, on real processes.

**How it showed.** Three pools each missed another of three nodes. None of 36 tasks committed in 182 s, and 429 attempts were void. 0.4.0 commits 16: this round's moves within reach caused it.

**Cause.** `Blame._set_back` had an input moved whoever else was reading it, and the old copy is then deleted.

**Fix.** An input stays while a task of an `in_place` campaign that names it runs on a worker that reaches it. All 36 commit in 132 s, with none void.

**Test.** `test_a_shared_input_is_not_moved_from_under_attempts_that_read_it_in_place`, in `tests/core/tasks/test_silence.py`.

**Cost, and what else was considered.** The pool that is cut off waits, with an alarm, as in 0.4.0. Moving the file once, to a node that all reach, would still void every running attempt of a production for one small pool's sake. An attempt that starts during a move can still be voided.

**Open.** The pool that misses the node waits meanwhile. `a_pool_that_misses_a_node_does_not_wait_for_a_reader_in_place` is expected to fail.
