# A new leader knew less about failing files than the old one

**Found** by a model tester. A site served wrong bytes for 16 simulated hours, and the leader was killed. Four hours after other files came again, the campaign was still held.
With no failover it ended at once. Besides, a campaign that was `held` showed as `running` until a new leader had indexed its readers.

**Cause.** The first file that comes brings forward the tries of all that failed since the last one. That set was only in memory, so those files waited out their interval, up to a day.
And without the index, any held task counted as one that may soon be freed.

**Fix.** `FilesFailing.none_since` keeps the set in the catalog. Without the index, the campaign's own held tasks are compared with the failing files.

**Not taken.** Counting every failing cartridge as part of an outage needs no record, but costs a mount for each after every failover. Asking only whether any file is newly failing
needs no pass over the tasks, but one campaign's new failure then still made another's old hold flicker.

**Tests.** `test_the_first_file_after_an_outage_brings_the_tries_forward_once`, `test_a_new_leader_tells_a_lasting_hold_from_another_campaign_s_new_one`.
