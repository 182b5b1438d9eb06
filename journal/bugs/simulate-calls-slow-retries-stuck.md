# `simulate` called a week of retries stuck

Found by a model tester, on real processes.

**How it showed.** A task of three days that fails four times gave exit 1.

**Cause.** After a week with no commit, the run ended if the attempts under way would fail, whatever the next would do.

**Fix.** An attempt counts as progress if the retries will outlast its task's failures. The summary also said "done after" for a time from the run's start, so that a request of ten minutes read as four days. It now says "into the run".

**Test.** `test_a_week_of_failures_is_not_stuck_if_a_retry_will_succeed`, in `tests/cli/test_simulate.py`. Its first form passed without the fix, since the scenario had a straggler that would succeed.
