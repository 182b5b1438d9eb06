# One file that broke a stage held its neighbours

Found by a model tester, on real processes.

**How it showed.** Seven sound files failed with it at every try.

**Cause.** A refusal was halved, and a lost reply was not.

**Fix.** The last of the four tries is halved, so no file fails in company.

**Test.** `test_one_file_for_which_a_stage_breaks_fails_alone` in tests/tape/gateway/test_holds.py.

**Cost, and what else was considered.** Each lost reply may leave pins, so halving at the first was dropped.
