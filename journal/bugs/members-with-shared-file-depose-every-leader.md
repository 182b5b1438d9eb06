# Millions of members with a shared file deposed each leader

Found by a model tester, with the script of this name: three real coordinators, played nodes, and a small campaign whose commits were timed. [One allowance for a turn](../bounded-turns.md) has the design and the figures.

**How it showed.** With 2 million members of ten tars, no campaign committed for up to 88 s, and the lead changed five times.

**Cause.** A sweep opened every task that one file leads in one step, one by one, and its table had a row for each member.

**Fix.** Tasks in a row with the same inputs are one row of the index, and open together. Other tasks that one file leads are opened within the allowance. With 20 million members the longest gap is 0.4 CPU-s.

**Test.** `tests/core/test_growth.py`, the scenes `members`, `members_with_a_shared_file` and `parameters`.
