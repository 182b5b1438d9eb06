# A chain of 600 steps deposed each leader

Found by a model tester, with the script of this name: three real coordinators, played nodes, and a small campaign whose commits were timed. [One allowance for a turn](../bounded-turns.md) has the design and the figures.

**How it showed.** One `status` held the leader for 12 to 16 CPU-s.

**Cause.** Nothing limited a chain, and each row of `status` recursed to the head through functions that recurse too.

**Fix.** A step that would make a chain of over 64 is refused. So the script can no longer set its scene up, and was ported. A longer chain that is already stored is not made quicker by this.

**Test.** `tests/core/test_growth.py`, `test_a_chain_has_a_limit_whether_its_steps_come_singly_or_together`.
