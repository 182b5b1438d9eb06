# Two idle bad hosts got a sound map cancelled

Found by a model tester, on real processes.

**How it showed.** Two new hosts lacked a package, and the good host was busy. The map was cancelled within seconds.

**Cause.** A probe goes to a free slot, so the idle hosts took them all. `why.probing` then said that no hope was left.

**Fix.** While a failing campaign has failed on under eight hosts, and an untried one does well with others, that host may start one probe out of turn. Until then `probing` and `promising` hold.

**Test.** `tests/core/tasks/test_blame.py`: `a_campaign_that_idle_hosts_fail_is_still_probing_until_a_busy_one_has_tried_it`.

**Cost, and what else was considered.** On a small site a bad function is given up only when the busy hosts have each had a free slot; `map` shows the traceback meanwhile. Sparing the busy host was rejected, since that silences the alarm and lets the campaign go on reading.
