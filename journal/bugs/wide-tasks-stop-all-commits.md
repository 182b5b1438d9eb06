# Tasks of a thousand members stopped all commits

Found by a model tester, with the script of this name: three real coordinators, played nodes, and a small campaign whose commits were timed. [One allowance for a turn](../bounded-turns.md) has the design and the figures.

**How it showed.** 3,000 such tasks met 4,000 free slots, and no other campaign committed for 43 to 81 CPU-s.

**Cause.** A step gave 2,000 attempts, whatever their inputs, and each member was then made an input in the same turn. Once that was bounded, the first pool still took the whole of every step.

**Fix.** An attempt spends the allowance for each input or member. The pool that spends the last of it goes last in the next step. The longest gap is 0.2 CPU-s.

**Test.** `tests/core/test_growth.py`: the scene `inputs_of_a_task`, `test_a_task_of_members_is_charged_for_each` and `test_a_pool_that_spends_every_allowance_does_not_starve_another`.
