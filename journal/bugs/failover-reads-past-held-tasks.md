# Each new leader read more for a campaign that its held tasks had stopped

Found by the trials of `tests/trials/sick.py`.

**How it showed.** On sites at rest, a failover started work. In one, held tasks then pinned 29 kB of a buffer of 30.

**Cause.** A new leader weighed held tasks only once the workers were back, and ordered reads before that.

**Fix.** They are weighed when a campaign goes live, and when a node has reported its files.

**Test.** `tests/core/views/test_awaited.py`: `a_new_leader_reads_nothing_for_a_campaign_that_its_held_tasks_have_stopped`.
