# Thousands of broken hosts stopped all commits

Found by a model tester, with the script of this name: three real coordinators, played nodes, and a small campaign whose commits were timed. [One allowance for a turn](../bounded-turns.md) has the design and the figures.

**How it showed.** 2,400 hosts of 8 slots began to fail one campaign. No campaign committed for 57 CPU-s, and the lead changed twice.

**Cause.** Each bar went through all the campaign's uncharged failures, and each round judged them all. Each bar also had all workers counted, and searched them again when it was due.

**Fix.** Failures are listed by host. A review judges them within the allowance. A crowd's workers are counted at their usual pace, and searched once a step. The longest gap is 1.3 CPU-s. With 20,000 hosts no turn takes a second, but the gap is still 5 to 6 CPU-s, since the failures come faster than the leader takes them in.

**Test.** `tests/core/test_growth.py`: `test_a_bar_looks_only_at_the_failures_of_its_own_host` and `test_a_step_judges_few_of_the_failures_on_broken_hosts`.
