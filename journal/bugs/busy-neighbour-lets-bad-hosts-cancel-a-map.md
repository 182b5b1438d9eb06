# Bad hosts get a sound map cancelled while another owner keeps the good host busy

**Fixed** by [blame from evidence](../blame-from-evidence.md). Found by a model tester, on real processes, as a gap in [another fix](urgent-work-lets-bad-hosts-cancel-a-map.md). 0.4.0 has it too.

**How it showed.** The map's owner had long tasks on the good host, so each slot that came free went to another owner. After 14 s the map was cancelled, and had never been tried there.

**Cause.** Groups and owners were ranked before the probe to which that host was invited.

**Tried,** so that the tester's script holds, also with `--control`. That probe goes ahead of all.

**Cost.** A bad release takes one slot from anybody's work on each of under eight hosts, for as long as it takes to fail. Until then no work waits on the pool's busy workers, and room may be kept for a large probe, as for any large task.

**Why that cure was dropped.** A second model tester gave a group with a share of 10% eight broken campaigns, whose probes took 15 s to fail. They took every slot that came free on the good host. The group with 90% committed no task in 40 s, and 40 without this cure.
One broken campaign with `cores = 4` also had that host kept empty for its probe: another group committed 0 tasks in 60 s, and not 87.

**Test.** `test_so_does_one_that_another_owners_work_keeps_busy`. `test_reservations.py` has the two scenes that broke the first cure.
