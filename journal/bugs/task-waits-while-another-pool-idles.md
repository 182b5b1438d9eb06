# A task waited behind a long one while another pool was idle

Found by a model developer, while writing a test.

**How it showed.** With two pools of one slot, a task of a second never started. It used up 1,200 attempts' numbers in 300 s.

**Cause.** Pools were served in a fixed order. The first, if it had under eight slots, took the last ready task to wait on a busy worker. Each round took it back for the idle pool, and the first took it again.

**Fix.** Pools with a free slot are served first.

**Test.** `test_a_task_does_not_wait_behind_a_long_one_while_another_pool_is_idle`.

**Cost.** One sort of the pools in each step.
