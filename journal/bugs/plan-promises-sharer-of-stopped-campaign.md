# `plan` promised an end to the sharer of a held campaign

Found by a model tester, on real processes.

**How it showed.** It said 20 s, and the campaign never ended.

**Cause.** It did not count a campaign that its held tasks had stopped among those that cannot run.

**Fix.** It does.

**Test.** `tests/core/forecast/test_proposal.py`: `no_end_is_promised_to_the_sharer_of_a_campaign_that_its_held_tasks_have_stopped`.

**Cost, and what else was considered.** As beside a paused campaign, a small sharer that would end is told "unknown" too.
