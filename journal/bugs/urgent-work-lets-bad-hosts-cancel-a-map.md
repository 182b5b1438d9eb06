# Bad hosts got a sound map cancelled while urgent work kept the good host busy

Found by a model developer, as the cost of [another fix](wait-hangs-beside-an-urgent-production.md).

**How it showed.** The good host gave each free slot to the same owner's urgent campaign. It then counted as having had its chance, and the map was given up with no result.

**Cause.** The probe to which that host was invited had only its campaign's priority.

**Fix.** That probe goes ahead of its owner's other campaigns. A host's chance begins with the invitation, and no longer with the breaker's trip, since it may be given other work in between.

**Test.** `test_a_host_that_urgent_work_keeps_busy_still_gets_its_one_probe`, and `test_it_outlasts_bad_hosts_while_the_only_good_one_is_busy`. On real processes the map was cancelled before the fix, and got results after it.

**Cost.** A bad release takes one slot from its owner's urgent work on each of under eight hosts, for as long as it takes to fail. Until then none of that work waits on the pool's busy workers.
