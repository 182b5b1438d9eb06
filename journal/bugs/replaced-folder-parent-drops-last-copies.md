# A parent dropped its last copies after its step had found their folder replaced

A model tester found it on real processes, in [the first fix](replaced-folder-is-never-filled-again.md). `wait` exited with 0, and there was no alarm.

**Cause.** Only the family that met the new folder took back its deliveries. I had guessed that no other's outputs could go without a command.

**Fix.** Every campaign that knows the place by the old mark takes the change up. Those that are not sealed do so in the same batch, and the others in turns of 200.

**Test.** `tests/storage/export/test_folder.py`, `test_a_new_disk_also_gets_the_outputs_of_campaigns_that_had_no_work_there`.

**Cost.** Ended campaigns deliver again. A failover during the turns at first left the remaining sealed ones out. A new leader now takes them again (`test_a_new_leader_finishes_a_replacement`), unless only their routes lead there.

A fresh seed of the trials then showed that a new campaign which found the new mark told no other. It now does (`test_a_new_campaign_that_finds_the_new_mark_tells_those_that_know_the_old`).
