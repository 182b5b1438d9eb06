# `collect` after 300 small redos stopped all commits

Found by a model tester, with the script of this name, on three real coordinators with played nodes. [One allowance for a turn](../bounded-turns.md) has the design.

**How it showed.** No other campaign committed for 83 CPU-s, and the lead changed three times.

**Cause.** Each redo's row asked the hold about its own outputs, and each such question unpacked those of all redos.

**Fix.** It unpacks only its own. The longest gap is 1.4 CPU-s, and the longest turn 1.2. Sealing, the census and the manifests still go through the family for each member, so the cost still grows with the square of the redos.

**Test.** `tests/core/test_growth.py`, `test_asking_about_one_redo_does_not_go_through_all_that_a_collect_holds`.
