# Campaigns of one `submit` started apart, if their plan took over a minute

A model found it with `bench/real_catalog.py`, on three real coordinators and 20 million files. `reco`, `calib` and `skim` were submitted together.
`skim` began 29 s before the others, and 19,000 of its files were released before `reco` claimed them. So those had to be read again, against the promise that such campaigns share every read.

**Cause.** A campaign with one input a task needs no plan, and is held back only until the `submit` is answered. The answer waited at most 60 s for the others.
That limit is meant for a buffer that drains. It also ran while the leader indexed and planned them, which took 86 s. The answer then called them queued for room, which they did not lack.

**A wrong guess** was that nothing held such a campaign back. The hold was there, and its test had a plan of 20 s.

**Fix.** For a `submit` of several campaigns, the 60 s do not run while a job of the leader works on one that has yet to hear if it fits.

**Test.** `tests/core/campaigns/test_intake.py`, `test_campaigns_start_together_however_long_their_plan_takes`. It fails without the fix.

**Cost.** Such a `submit` returns only once its plan is made. A new leader still lets the held campaigns go at once.
